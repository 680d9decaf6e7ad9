// Command age measures what a site's past, its waiting scripts and its turnover cost, on real processes.
//
//	go run ./benchmarks/age -tutti bin/tutti -finished 2000000
//	go run ./benchmarks/age -tutti bin/tutti -waiting 100000
//	go run ./benchmarks/age -tutti bin/tutti -replicas 3 -turnover 80000 -launches 400
//
// A real script costs a process, so the finished jobs that have one end as dependents of a job
// that failed. The rest run on simulated nodes. Every answer that is timed is also checked.
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"tutti/client"
)

// A site has the clusters c1 and c2.
type site struct {
	*client.Client
	ctx        context.Context
	tutti, dir string
}

const nodes = 4000

func main() {
	tutti := flag.String("tutti", "tutti", "the program to measure")
	dir := flag.String("dir", "", "a new folder in which to leave the site")
	replicas := flag.Int("replicas", 1, "of each scheduler")
	finished := flag.Int("finished", 0, "how many jobs to put through one cluster")
	tasks := flag.Int("tasks", 1, "how many of those are submitted as one array")
	scripted := flag.Float64("scripted", 0.9, "the share of the jobs that have a 4 KB script and a 4 KB environment for each piece")
	turnover := flag.Int("turnover", 0, "how many workflows to start and finish")
	launches := flag.Int("launches", 0, "how many real scripts to run")
	waiting := flag.Int("waiting", 0, "how many workflows to leave waiting")
	copies := flag.Bool("copies", false, "then time refilling a replica, a backup and a restore; it needs -replicas 3")
	flag.Parse()
	if *dir == "" {
		*dir = must(os.MkdirTemp("", "age"))
		defer os.RemoveAll(*dir)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	s := &site{ctx: ctx, tutti: *tutti, dir: must(filepath.Abs(*dir))}
	defer s.run(s.tutti, "down")
	s.up(*replicas)
	if *turnover > 0 {
		s.turnOver(*turnover)
	}
	if *launches > 0 {
		s.launch(*launches)
	}
	if *finished > 0 {
		s.age(*finished, *tasks, *scripted)
	}
	if *copies {
		s.copies()
	}
	if *waiting > 0 {
		s.crowd(*waiting, *scripted)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func (s *site) up(replicas int) {
	text := fmt.Sprintf("name = 'age'\n[parent]\nreplicas = %d\n", replicas)
	for _, name := range []string{"c1", "c2"} {
		text += fmt.Sprintf("[[cluster]]\nname = '%[1]s'\nreplicas = %[2]d\n[[cluster.nodes]]\nnames = '%[1]sn[1-%[3]d]'\ncpus = 1\nmemory = '1G'\n", name, replicas, nodes)
	}
	file := filepath.Join(s.dir, "site.toml")
	check(os.MkdirAll(s.dir, 0o700))
	check(os.WriteFile(file, []byte(text), 0o600))
	s.run(s.tutti, "up", "--site", file)
	s.run(s.tutti, "slurm-links", filepath.Join(s.dir, "links"))
	s.Client = must(client.Open(filepath.Join(s.dir, "site", "credential.pem")))
}

// run returns what a command printed, and what it cost.
func (s *site) run(program string, args ...string) (printed []byte, cost string) {
	var out bytes.Buffer
	command, began := exec.Command(program, args...), time.Now()
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), "TUTTI_DIR="+filepath.Join(s.dir, "site")), &out, os.Stderr
	check(command.Run())
	return out.Bytes(), fmt.Sprintf("%.3f s", time.Since(began).Seconds())
}
