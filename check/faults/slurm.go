package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"tutti/check/record"
)

// slurmPorts is how far after the replicas' first port Slurm's begin.
const slurmPorts = 20

// SlurmConf is the path of the bridged cluster's slurm.conf.
func (s *Site) SlurmConf() string { return filepath.Join(s.run, "slurmd", "slurm.conf") }

// startSlurm starts a real Slurm on loopback, and waits until its nodes are idle.
func (s *Site) startSlurm(ctx context.Context) error {
	dir := filepath.Dir(s.SlurmConf())
	in := func(name string) string { return filepath.Join(dir, name) }
	if err := errors.Join(
		os.MkdirAll(in("state"), 0o755), os.WriteFile(in("munge.key"), []byte(rand.Text()+rand.Text()), 0o600),
		os.WriteFile(s.SlurmConf(), []byte(record.SlurmConf(dir, "localhost", []string{"localhost"}, s.port+slurmPorts)), 0o644),
	); err != nil {
		return err
	}
	start := func(name, program string, args ...string) {
		p := &process{dir: in(name), args: append([]string{"/usr/sbin/" + program}, args...), env: s.slurmEnv()}
		s.processes[name] = p
		s.fail(errors.Join(os.MkdirAll(p.data(), 0o700), p.start(s.fail)))
	}
	start("munged", "munged", "--foreground", "--force", "--key-file", in("munge.key"), "--socket", in("munge.sock"),
		"--pid-file", in("munged.pid"), "--seed-file", in("munged.seed"))
	start(record.Controller, "slurmctld", "-D")
	nodes := record.NodesOf(record.Bridged)
	for i, node := range nodes {
		start(record.Slurmd(i+1), "slurmd", "-D", "-N", node)
	}
	for until := record.Now() + 60; record.Now() < until && record.Sleep(ctx, 0.5); {
		if printed, _ := s.slurm("sinfo", "-hN", "-o", "%t"); strings.Count(printed, "idle\n") == len(nodes) {
			return nil
		}
	}
	return fmt.Errorf("the nodes of Slurm did not come up: see %s", dir)
}

func (s *Site) slurmEnv() []string {
	return []string{"SLURM_CONF=" + s.SlurmConf(), "PATH=/usr/sbin:/usr/bin:/bin"}
}

func (s *Site) slurm(program string, args ...string) (string, error) {
	command := exec.Command("/usr/bin/"+program, args...)
	command.Env = s.slurmEnv()
	printed, err := command.Output()
	return string(printed), err
}

// breakSlurm takes the bridged cluster's faults in turn, with calm between in which starts must be kept.
func (l *lane) breakSlurm() {
	bridge, slurmd := replicas(record.Bridged), record.Slurmd(1+l.dice.IntN(len(record.NodesOf(record.Bridged))))
	leader := []string{l.leader(record.Bridged)}
	turns := []struct {
		record.Fault
		seconds float64
	}{
		{record.Fault{Kind: record.Kill, Procs: leader}, l.between(0.2, 5)},
		{record.Fault{Kind: record.Kill, Procs: []string{record.Controller}}, l.between(1, 15)},
		{record.Fault{Kind: record.Kill, Procs: bridge}, pick(l.dice, 5.0, 45, 45)},
		{record.Fault{Kind: record.Wipe, Procs: leader}, l.between(0.2, 5)},
		{record.Fault{Kind: record.Kill, Procs: []string{slurmd}}, l.between(1, 30)},
		{record.Fault{Kind: record.Cut, Procs: bridge, Others: replicas(record.Parent)}, 36},
		{record.Fault{Kind: record.Pause, Procs: leader}, l.between(0.2, 8)},
		{record.Fault{Kind: record.Pause, Procs: []string{record.Controller}}, l.between(5, 40)},
	}
	turn := turns[l.turn%len(turns)]
	l.strike(record.Bridged, turn.Fault, turn.seconds)
	l.awaitReady(record.Bridged)
	l.rest(15, 40)
}
