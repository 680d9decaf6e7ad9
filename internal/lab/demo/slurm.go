package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tutti/client"
	"tutti/examples"
	"tutti/internal/lab/slurmlocal"
	"tutti/internal/server/launch"
)

const (
	slurmNodes = 4
	// slurmLongest allows for a crowded machine. The story takes about half a minute.
	slurmLongest = 5 * time.Minute
)

// RunOnSlurm starts two real Slurm clusters, and runs the climate example across them. With ssh, each has a login
// node, on which Tutti has only a plain account.
func RunOnSlurm(ctx context.Context, out io.Writer, ssh bool) (err error) {
	check, table, settings := slurmlocal.Check, (*slurmlocal.Cluster).SiteTable, []string(nil)
	if ssh {
		check, table, settings = slurmlocal.CheckLogin, (*slurmlocal.Cluster).LoginTable, []string{slurmlocal.LoginNode}
	}
	if err := check(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, slurmLongest)
	defer cancel()
	dir, err := os.MkdirTemp("", "tutti-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()

	fmt.Fprintf(out, "Starting two Slurm clusters on this machine, each with %d nodes and default settings.\n", slurmNodes)
	if ssh {
		fmt.Fprintf(out, "Each has a login node with its own sshd, where Tutti may log in as %s and has no other right.\n", slurmlocal.Researcher)
	}
	var clusters []*slurmlocal.Cluster
	text := "name = \"demo\"\n"
	for _, name := range []string{"basalt", "corvid"} {
		c, failure := slurmlocal.Start(ctx, name, slurmNodes, settings...)
		if failure != nil {
			return failure
		}
		defer func() { err = errors.Join(err, c.Stop()) }()
		clusters, text = append(clusters, c), text+"\n"+table(c)
	}
	s, siteFile := &story{out: out, file: filepath.Join(dir, "climate.toml")}, filepath.Join(dir, "site.toml")
	if err := errors.Join(os.WriteFile(siteFile, []byte(text), 0o600), os.WriteFile(s.file, examples.Climate, 0o600)); err != nil {
		return err
	}
	if ssh {
		s.outside = func(piece int, path string) string { return filepath.Join(clusters[piece].Home(), filepath.Base(path)) }
	}
	fmt.Fprint(out, "Starting a bridge in front of each, from this site file:\n")
	s.quote(text)
	site, err := launch.Up(ctx, launch.Options{Dir: filepath.Join(dir, "site"), SiteFile: siteFile, Attached: true, Disposable: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, site.Down()) }()
	c, err := client.Open(site.Folder.Credential())
	if err != nil {
		return err
	}
	defer c.Close()
	return s.playOnSlurm(ctx, c, clusters)
}

func (s *story) playOnSlurm(ctx context.Context, c *client.Client, clusters []*slurmlocal.Cluster) error {
	fmt.Fprint(s.out, "\nSomeone gives basalt's Slurm a job for all its nodes. It asks for 2 minutes, and takes 12 s.\n")
	_, err := clusters[0].Run("sbatch", "--job-name=ordinary", fmt.Sprint("--nodes=", slurmNodes), "--time=2", "--output=/dev/null", "--wrap=sleep 12")
	if err != nil {
		return err
	}
	spec, err := s.load()
	if err != nil {
		return err
	}
	for _, piece := range spec.Pieces {
		piece.Nodes, piece.Gpus = slurmNodes/2, 0
		if c.OverSSH(piece.Cluster) {
			piece.Script.Dir, piece.Script.Env = "", nil // It runs in the account's home, with the program that Tutti has brought.
		}
	}
	summary, err := c.Submit(ctx, spec)
	if err != nil {
		return err
	}
	fmt.Fprintf(s.out, "Submitted the climate workflow (%s) as job %d.\n", summary.Where, summary.Id)
	if err := s.watch(ctx, c, summary.Id, func() {}); err != nil {
		return err
	}
	for _, cluster := range clusters {
		if err := s.showSlurm(ctx, cluster); err != nil {
			return err
		}
	}
	fmt.Fprint(s.out, "\nNo reservation or job is left in either Slurm.\n")
	return nil
}

// showSlurm waits until the bridge has nothing in a cluster, and lists the jobs that ran there.
func (s *story) showSlurm(ctx context.Context, cluster *slurmlocal.Cluster) error {
	for left, err := cluster.Leftovers(); left != nil || err != nil; left, err = cluster.Leftovers() {
		if ctx.Err() != nil {
			return errors.Join(fmt.Errorf("%s's Slurm is left with %s", cluster.Name, strings.Join(left, ", ")), err)
		}
		time.Sleep(pollPeriod)
	}
	jobs, err := cluster.Run("squeue", "--states=COMPLETED", "--sort=i", "--format=%.5i %26j %8u %10T %.5M %N")
	fmt.Fprintf(s.out, "\nThe jobs that %s's Slurm ran:\n", cluster.Name)
	s.quote(jobs)
	return err
}
