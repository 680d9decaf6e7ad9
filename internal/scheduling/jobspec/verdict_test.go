package jobspec

import (
	"testing"

	"tutti/internal/contract/wire"
)

func TestBothContracts(t *testing.T) {
	const completed, failed, lost = wire.Outcome_OUTCOME_COMPLETED, wire.Outcome_OUTCOME_FAILED, wire.Outcome_OUTCOME_NODE_FAILURE
	of := func(runs ...*wire.RunStatus) Attempt {
		return Attempt{Number: 1, Outcome: runs[0].Outcome, Runs: runs, Work: runs}
	}
	followed := func(a Attempt) Attempt { a.Followed = true; return a }
	waived := func(a Attempt) Attempt { a.Waived = true; return a }
	var (
		done      = &wire.RunStatus{Outcome: completed, Started: 1}
		cutShort  = &wire.RunStatus{Outcome: lost, Started: 1}
		silent    = &wire.RunStatus{Outcome: lost, Started: 1, Basis: wire.Basis_BASIS_SILENCE}
		zero      = &wire.RunStatus{Outcome: lost, ScriptEnded: 1, ExitedWithZero: true}
		untold    = &wire.RunStatus{Outcome: lost, Started: 1, Untold: true}
		unstarted = &wire.RunStatus{Outcome: wire.Outcome_OUTCOME_NOT_STARTED}
	)
	for name, c := range map[string]struct {
		attempt       Attempt
		usually, once Fate
	}{
		"it completed":                        {of(done, done), Stands, Stands},
		"it completed, and was released":      {waived(of(done)), Stands, Stands},
		"it completed, and ran again":         {followed(of(done)), InDoubt, InDoubt},
		"it failed, and ran again":            {followed(of(&wire.RunStatus{Outcome: failed})), RunsAgain, RunsAgain},
		"nothing started":                     {of(unstarted, unstarted), RunsAgain, RunsAgain},
		"it was cut short":                    {of(cutShort, done), RunsAgain, Fails},
		"it was cut short, and released":      {waived(of(cutShort)), RunsAgain, RunsAgain},
		"a machine is silent":                 {of(cutShort, silent), RunsAgain, InDoubt},
		"a cluster has forgotten it":          {of(cutShort, nil), RunsAgain, InDoubt},
		"it may not have begun":               {of(&wire.RunStatus{Outcome: lost}), RunsAgain, InDoubt},
		"every script exited with 0":          {of(zero, done), InDoubt, InDoubt},
		"the same, in format 5":               {of(&wire.RunStatus{Outcome: lost, IfAlive: &wire.End{Outcome: completed}}), InDoubt, InDoubt},
		"one did, and the other never began":  {of(zero, unstarted), RunsAgain, Fails},
		"one left no word":                    {of(untold, done), InDoubt, InDoubt},
		"one left no word, and one was ended": {of(untold, cutShort), RunsAgain, InDoubt},
		"somebody may have cancelled it":      {of(cutShort, &wire.RunStatus{Outcome: lost, Basis: wire.Basis_BASIS_TWO_READINGS}), InDoubt, InDoubt},
	} {
		for noRequeue, want := range map[bool]Fate{false: c.usually, true: c.once} {
			if got := Decide(noRequeue, c.attempt); got.Fate != want {
				t.Errorf("%s, with no_requeue %v: got %+v, want fate %d", name, noRequeue, got, want)
			}
		}
	}
}
