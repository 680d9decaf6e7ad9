//go:build slurm

package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/core"
	sitefile "tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/slurmlocal"
	"tutti/internal/lab/slurmsim"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/server/slurmcli"
)

// A subject is a real Slurm of three nodes or the model of one, and what has been seen of it.
type subject struct {
	*testing.T
	bridge.Slurm
	now  func() core.Time
	pass func(time.Duration)
	// run queues an ordinary job that takes some seconds.
	run        func(nodes, minutes, seconds int)
	transcript []string
}

func (s *subject) note(what string, value any) {
	s.transcript = append(s.transcript, fmt.Sprint(what, ": ", value))
}

func (s *subject) in(seconds int) core.Time {
	return (s.now()/core.Time(time.Second) + core.Time(seconds)) * core.Time(time.Second)
}

func (s *subject) reserve(what, label, nodes string, from, until core.Time, overlap bool) {
	s.note(what, s.Reserve(bridge.Reservation{Label: label, Names: nodes, From: from, Until: until, Overlap: overlap}, owner) == nil)
}

// await waits up to a minute and a half for a job of some size and label to pass a test, and returns it.
func (s *subject) await(label string, size int, test func(bridge.Job) bool) bridge.Job {
	s.Helper()
	for range 180 {
		jobs := must(s.Scan(nil))(s).Jobs
		if i := slices.IndexFunc(jobs, func(j bridge.Job) bool { return j.Label == label && j.Size == size && test(j) }); i >= 0 {
			return jobs[i]
		}
		s.pass(500 * time.Millisecond)
	}
	s.Fatalf("gave up on the job %q of %d nodes, after\n%s", label, size, strings.Join(s.transcript, "\n"))
	return bridge.Job{}
}

func is(state bridge.JobState) func(bridge.Job) bool {
	return func(j bridge.Job) bool { return j.State == state }
}

// examine goes through all that a bridge takes for granted.
func (s *subject) examine() {
	scan := must(s.Scan(nil))(s)
	s.note("the settings", fmt.Sprintf("%+v %+v %+v", scan.Settings, scan.Classes, scan.Nodes))

	s.run(2, 10, 600)
	running := s.await("", 2, is(bridge.Running))
	s.note("a running job", fmt.Sprint(running.Nodes, running.Limit, running.End.Sub(running.Start)))
	s.run(3, 5, 1)
	planned := s.await("", 3, func(j bridge.Job) bool { return j.Nodes != nil })
	s.note("a plan follows it", fmt.Sprint(planned.State, planned.Nodes, planned.Start.Sub(running.End).Abs() <= time.Minute, planned.Priority < running.Priority))

	later := func(minutes time.Duration) core.Time { return running.End.Add(minutes * time.Minute) }
	s.reserve("over a running job", "a", "ash1", later(-1), later(1), false)
	s.reserve("over a running job, with overlap", "a", "ash1", later(-1), later(0), true)
	s.reserve("from its end, over a pending job", "b", "ash1", later(0), later(60), false)
	s.reserve("with a name that is in use", "b", "ash2", later(90), later(91), false)
	s.reserve("over another", "c", "ash1", later(59), later(61), false)
	s.reserve("just after another", "c", "ash1", later(60), later(61), false)
	s.reserve("over one with overlap", "d", "ash2", later(70), later(71), true)
	s.reserve("over one with overlap", "e", "ash2", later(70), later(71), false)
	s.run(3, 20, 1)
	long := s.await("", 3, func(j bridge.Job) bool { return j.Limit == 20*time.Minute && j.Nodes != nil })
	s.note("a job that would reach them is planned behind them", long.Start >= later(60))
	short := s.await("", 3, func(j bridge.Job) bool { return j.ID == planned.ID })
	s.note("one that would not if it began now is still planned into them", short.Start.Sub(planned.Start).Abs() <= time.Minute)

	s.note("a stranger's job", s.Submit(bridge.Submission{Label: "rank", User: slurmsim.Stranger, Size: 1, Limit: time.Minute}) != nil)
	check(s, s.Submit(bridge.Submission{Label: "rank", User: owner, Size: 1, Limit: time.Minute}))
	probe := s.await("rank", 1, is(bridge.Deferred))
	s.note("a probe", fmt.Sprint(probe.User, probe.Nodes, probe.Priority > 0 && probe.Priority < planned.Priority))
	_ = s.Cancel(&bridge.Job{ID: probe.ID, Name: "other", User: owner}) // Only its effect matters.
	_ = s.Cancel(&bridge.Job{ID: probe.ID, Name: probe.Name})           // Nor is it root's.
	s.await("rank", 1, is(bridge.Deferred))
	s.note("prolonging another job", s.Prolong(&bridge.Job{ID: running.ID, Name: probe.Name, User: owner}, later(5)) == nil)
	check(s, s.Cancel(&probe))
	s.note("a cancelled job", s.await("rank", 1, is(bridge.Over)).Verdict)

	s.examinePilot()
	s.note("removing what is not there", s.Unreserve("z") == nil)
	check(s, s.Unreserve("b"))
	var labels []string
	for _, r := range must(s.Scan(nil))(s).Reservations {
		labels = append(labels, r.Label)
	}
	s.note("what is left", slices.Sorted(slices.Values(labels)))
}

func (s *subject) examinePilot() {
	sub := bridge.Submission{Label: "p-0", User: owner, Size: 1, Limit: time.Minute, Ticket: &wire.PilotTicket{}, Reservation: "p", Names: "ash3"}
	s.note("a pilot with no reservation", s.Submit(sub) == nil)
	from := s.in(10)
	s.reserve("on an idle node", "p", "ash3", from, from.Add(3*time.Minute), false)
	check(s, s.Submit(sub))
	s.await("p-0", 1, is(bridge.Deferred))
	job := s.await("p-0", 1, is(bridge.Running))
	s.note("a pilot starts in its reservation", fmt.Sprint(job.Nodes, job.Start >= from && job.Start < from.Add(15*time.Second)))
	check(s, s.Prolong(&job, from.Add(3*time.Minute)))
	s.note("it is prolonged", s.await("p-0", 1, is(bridge.Running)).End.Sub(from))
	check(s, s.Unreserve("p"))
	s.note("its reservation stays", slices.ContainsFunc(must(s.Scan(nil))(s).Reservations, func(r bridge.Reservation) bool {
		return r.Label == "p" && r.Until == from.Add(3*time.Minute)
	}))
	over := s.await("p-0", 1, is(bridge.Over))
	s.note("it exits", fmt.Sprint(over.Verdict, over.ExitCode))
	check(s, s.Unreserve("p"))
}

func TestBridgeModelAnswersAsSlurmDoes(t *testing.T) {
	t.Parallel()
	clock := slurmsim.NewTime(core.Time(time.Now().UnixNano()))
	sim := slurmsim.New(slurmsim.Config{Name: "ash", Nodes: 3, Clock: clock, Pilot: func(*wire.PilotTicket, slurmsim.Surroundings) slurmsim.Program {
		return func(exit func(int32)) func(bool) {
			clock.After(10*time.Second, func() { exit(7) })
			return func(bool) {}
		}
	}})
	check(t, sim.KeepAlive(core.Never-core.Time(time.Hour), bridge.Submission{}))
	model := &subject{T: t, Slurm: sim, now: clock.Now, pass: clock.Pass, run: func(nodes, minutes, seconds int) {
		sim.Run("root", nodes, time.Duration(minutes)*time.Minute, slurmsim.Sleep(clock, time.Duration(seconds)*time.Second, false))
	}}
	model.examine()

	cluster, program := startSlurm(t, "ash", "PriorityType=priority/basic"), openFolder(t)+"/pilot"
	check(t, os.WriteFile(program, []byte("#!/bin/sh\n[ $2 = clean ] || sleep 10\nexit 7\n"), 0o755))
	actual := &subject{
		T: t, Slurm: slurmcli.New(sitefile.Slurm{Conf: cluster.Conf, Commands: slurmlocal.Commands, Program: program}, &wire.PilotTicket{}),
		now: func() core.Time { return core.Time(time.Now().UnixNano()) }, pass: time.Sleep,
		run: func(nodes, minutes, seconds int) {
			must(cluster.Run("sbatch", fmt.Sprint("--nodes=", nodes), fmt.Sprint("--time=", minutes), "--output=/dev/null", fmt.Sprint("--wrap=sleep ", seconds)))(t)
		},
	}
	actual.examine()
	for i, line := range actual.transcript {
		t.Log(line)
		if line != model.transcript[i] {
			t.Errorf("Slurm has\n  %s\nand the model has\n  %s", line, model.transcript[i])
		}
	}
}
