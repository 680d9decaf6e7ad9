// Bridge measures joint starts on busy real Slurm clusters, beside what people do without Tutti.
// It needs root, slurm-wlm and munge, and takes about 40 minutes:
//
//	go build -o /tmp/tutti ./cmd/tutti && sudo go run ./benchmarks/bridge -tutti /tmp/tutti
//
// With -pending it measures answers, and Slurm's own commands, behind a long queue instead.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"tutti/client"
	"tutti/internal/lab/slurmlocal"
	"tutti/internal/server/launch"
)

// own names the one cluster that Tutti runs itself.
const own = "dune"

var (
	program   = flag.String("tutti", "/usr/bin/tutti", "the program, where every user can run it")
	nodes     = flag.Int("nodes", 40, "the nodes of each cluster")
	workflows = flag.Int("workflows", 136, "how many to submit, of which one in four has a piece on Tutti's own cluster")
	gap       = flag.Duration("gap", 14*time.Second, "the mean time between them")
	backlog   = flag.Int("backlog", 10, "the ordinary jobs that are kept waiting on each cluster")
	pending   = flag.Int("pending", 0, "measure answers with this many jobs pending in each Slurm")
	seed      = flag.Uint64("seed", 1, "the seed of the workload")
)

// A bench is three Slurm clusters and one of Tutti's, under one parent.
type bench struct {
	ctx    context.Context
	dir    string
	slurms map[string]*slurmlocal.Cluster
	client *client.Client
}

var slurmNames = []string{"ash", "birch", "cedar"}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) (err error) {
	if err := slurmlocal.Check(); err != nil {
		return err
	}
	b := &bench{ctx: ctx, slurms: map[string]*slurmlocal.Cluster{}}
	if b.dir, err = os.MkdirTemp("", "tutti-bench-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(b.dir)) }()
	text := "name = 'bench'\n"
	for _, name := range slurmNames {
		c, failure := slurmlocal.Start(ctx, name, *nodes)
		if failure != nil {
			return failure
		}
		defer func() { err = errors.Join(err, c.Stop()) }()
		b.slurms[name], text = c, text+c.SiteTable()
	}
	text += fmt.Sprintf("[[cluster]]\nname = '%s'\n[[cluster.nodes]]\nnames = '%[1]s[1-%d]'\ncpus = 1\nmemory = '1G'\n", own, *nodes)
	siteFile := filepath.Join(b.dir, "site.toml")
	if err := errors.Join(os.Chmod(b.dir, 0o777|os.ModeSticky), os.WriteFile(siteFile, []byte(text), 0o600)); err != nil {
		return err
	}
	up := func() (down func() error, err error) {
		site, err := launch.Up(ctx, launch.Options{Dir: filepath.Join(b.dir, "site"), SiteFile: siteFile, Binary: *program, Attached: true, Disposable: true})
		if err != nil {
			return nil, err
		}
		if b.client, err = client.Open(site.Folder.Credential()); err != nil {
			return nil, errors.Join(err, site.Down())
		}
		return site.Down, nil
	}
	if *pending > 0 {
		return b.measureAnswers(up)
	}
	down, err := up()
	if err != nil {
		return err
	}
	return errors.Join(b.measureStarts(), down())
}

// pause reports whether the time passed without an interrupt.
func (b *bench) pause(d time.Duration) bool {
	select {
	case <-b.ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// spread gives the median, the 99th percentile and the largest of some seconds.
func spread(seconds []float64) string {
	if len(seconds) == 0 {
		return "none"
	}
	sorted := slices.Sorted(slices.Values(seconds))
	at := func(share float64) float64 { return sorted[min(len(sorted)-1, int(share*float64(len(sorted))))] }
	return fmt.Sprintf("median %.4f s, p99 %.4f s, worst %.4f s", at(0.5), at(0.99), at(1))
}

func mean(values []float64) (sum float64) {
	for _, v := range values {
		sum += v / float64(len(values))
	}
	return sum
}
