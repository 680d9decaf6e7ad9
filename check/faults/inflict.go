package faults

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"tutti/check/record"
)

// inflict makes a fault, undoes it after some seconds or when ctx ends, and logs it.
func (s *Site) inflict(ctx context.Context, fault record.Fault, seconds float64) {
	s.during(fault, func() { record.Sleep(ctx, seconds) })
}

// during makes a fault that lasts as long as a function runs.
func (s *Site) during(fault record.Fault, meanwhile func()) {
	fault.From = record.Now()
	undo := s.begin(&fault)
	done := record.Now()
	meanwhile()
	undoing := record.Now()
	undo()
	fault.To = record.Now()
	fault.Lag = max(done-fault.From, fault.To-undoing) + 0.05
	s.log.Add(fault)
}

func (s *Site) begin(fault *record.Fault) (undo func()) {
	each := func(do func(*process) error) {
		var all sync.WaitGroup
		for _, name := range fault.Procs {
			all.Go(func() { s.fail(do(s.processes[name])) })
		}
		all.Wait()
	}
	switch fault.Kind {
	case record.Cut:
		return s.network.cut(fault)
	case record.Die:
		// The cut keeps back the closing of its connections.
		heal := s.network.cut(&record.Fault{Procs: fault.Procs, Others: replicas(record.Groups...)})
		each(func(p *process) error { return p.bringDown(record.Power) })
		return func() {
			heal()
			each(func(p *process) error { return p.start(s.fail) })
		}
	case record.Pause:
		each(func(p *process) error { return p.signal(syscall.SIGSTOP) })
		return func() { each(func(p *process) error { return p.signal(syscall.SIGCONT) }) }
	case record.Freeze:
		all := func(signal syscall.Signal) {
			each(func(p *process) error { return errors.Join(p.signal(signal), p.signalWatchdogs(signal, true)) })
		}
		all(syscall.SIGSTOP)
		// A second sweep finds the scripts that were being started during the first.
		var again sync.WaitGroup
		again.Go(func() { all(syscall.SIGSTOP) })
		return func() { again.Wait(); all(syscall.SIGCONT) }
	case record.Clock:
		each(func(p *process) error { p.setSkew(fault.Seconds); return nil })
		return func() { each(func(p *process) error { p.setSkew(0); return nil }) }
	case record.Watchdog:
		each(func(p *process) error { return p.signalWatchdogs(syscall.SIGKILL, false) })
		return func() {}
	}
	each(func(p *process) error { return p.bringDown(fault.Kind) })
	return func() { each(func(p *process) error { return p.start(s.fail) }) }
}

// bringDown ends a process, and does to its disk and its scripts what the kind of fault says.
// A plain kill leaves a copy of the disk, for a later rollback.
func (p *process) bringDown(kind string) error {
	if kind == record.Stop {
		return p.end(syscall.SIGTERM)
	}
	err, old, revocations := p.end(syscall.SIGKILL), p.data()+".old", filepath.Join(p.dir, "revoked.json")
	switch kind {
	case record.Power:
		// A second sweep finds the watchdogs that were being started during the first.
		return errors.Join(err, p.signalWatchdogs(syscall.SIGKILL, true), p.signalWatchdogs(syscall.SIGKILL, true))
	case record.Wipe:
		return errors.Join(err, replace(p.data(), ""), os.RemoveAll(revocations))
	case record.Rollback:
		return errors.Join(err, replace(p.data(), old), os.RemoveAll(revocations))
	default:
		return errors.Join(err, replace(old, p.data()))
	}
}
