package jobspec

import (
	"slices"

	"tutti/internal/contract/wire"
)

// There are two contracts for an attempt that the site has ended, and Decide is the only place that has them.
//  1. A job that may be requeued runs again, unless something says that its scripts exited with 0. Then it
//     completes, or is held.
//  2. A job that may not runs at most once, and gets no verdict on a guess. It is held until its machines
//     are heard, or a person settles it.
//
// A job of the first kind that is asked to run again, by a person or by itself, does so however its attempt ends.

// An Attempt is what is known of one that has ended. Later word may correct it.
type Attempt struct {
	Number uint32
	// Outcome is that of the end which explains the others. Loss puts it into words, if it is the site's doing.
	Outcome wire.Outcome
	Loss    string
	// TwoReadings says that the loss may as well be the job's own failure.
	TwoReadings bool
	// Runs has every piece, and Work those with a script or, if there is none, all. A forgotten one is nil or empty.
	Runs, Work []*wire.RunStatus
	// Results has those whose exits with 0 would complete it, which services and cancelled pieces do not. Nil stands for Work.
	Results []*wire.RunStatus
	// Followed says that a later attempt may have undone its work.
	Followed bool
	// Waived says that the job was held for it, and a person has since asked for another run.
	Waived bool
	// Recalled says that a person asked for another run while this or a later one was under way.
	Recalled bool
}

// A Fate is what becomes of a job that has no attempt under way.
type Fate int

const (
	// RunsAgain leaves it in the queue. It starts once its last attempt has surely stopped.
	RunsAgain Fate = iota
	// Stands ends it as an attempt ended by itself.
	Stands
	// Fails ends one that is known to have been cut short, and may not be requeued.
	Fails
	// InDoubt holds it, and so keeps its dependents waiting.
	InDoubt
)

// A Verdict is a fate and, unless that is RunsAgain, the number of the attempt that leads to it.
type Verdict struct {
	Fate    Fate
	Attempt uint32
	// Why is the reason for Fails and InDoubt.
	Why string
	// Exited is the last attempt in doubt whose scripts are known to have exited with 0, even if it is waived, or zero.
	Exited uint32
}

// Decide gives the verdict on a job from its attempts, oldest first. One may be left out unless it [Matters].
func Decide(noRequeue bool, attempts ...Attempt) (verdict Verdict) {
	for _, a := range attempts {
		fate, why := a.fate(noRequeue)
		if fate == InDoubt && !slices.ContainsFunc(a.results(), func(run *wire.RunStatus) bool { return !ExitedWithZero(run) }) {
			verdict.Exited = a.Number
		}
		switch {
		case fate == Stands:
			return Verdict{Fate: Stands, Attempt: a.Number}
		case fate != RunsAgain && !a.Waived:
			verdict = Verdict{fate, a.Number, why, verdict.Exited}
		}
	}
	return verdict
}

// Matters reports whether an attempt may yet decide its job's fate, with no more word of itself.
func Matters(noRequeue bool, a Attempt) bool {
	a.Followed = false // What followed may turn out never to have begun.
	return Decide(noRequeue, a).Fate != RunsAgain
}

// MayYetComplete reports whether word of a lost attempt's silent machines could complete its job.
// Work that is no script is done by all of its nodes, and was stopped on any that were in touch.
func (a Attempt) MayYetComplete(scripted bool) bool {
	silent := func(run *wire.RunStatus) bool { return run.GetBasis() == wire.Basis_BASIS_SILENCE && run.Unheard != "" }
	fellShort := func(run *wire.RunStatus) bool {
		return !ExitedWithZero(run) && (!silent(run) || run.ScriptEnded != 0 || !MayHaveRun(run) || !scripted && run.Unheard != run.Nodes)
	}
	return !a.Followed && !a.Waived && !a.Recalled && WishOf(a.Runs...) == wire.Wish_WISH_UNSPECIFIED &&
		slices.ContainsFunc(a.Runs, silent) && !slices.ContainsFunc(a.results(), fellShort)
}

func (a Attempt) results() []*wire.RunStatus {
	if a.Results == nil {
		return a.Work
	}
	return a.Results
}

func (a Attempt) fate(noRequeue bool) (_ Fate, why string) {
	a.Results = a.results()
	switch {
	case a.Outcome == wire.Outcome_OUTCOME_CANCELLED && slices.ContainsFunc(a.Runs, CancelledThere) && !a.Followed:
		return Stands, ""
	case a.Recalled || !noRequeue && WishOf(a.Runs...) != wire.Wish_WISH_UNSPECIFIED:
		return RunsAgain, ""
	case !Lost(a.Outcome) && !a.Followed:
		return Stands, ""
	case a.Outcome == wire.Outcome_OUTCOME_COMPLETED:
		return InDoubt, "an attempt did complete, but a later one may have begun and undone its work"
	case !Lost(a.Outcome):
		return RunsAgain, ""
	case a.TwoReadings || slices.ContainsFunc(a.Runs, hasTwoReadings):
		return InDoubt, "its end can be read in two ways: " + a.Loss
	case !slices.ContainsFunc(a.Work, MayHaveRun):
		return RunsAgain, ""
	case !slices.ContainsFunc(a.Results, func(run *wire.RunStatus) bool { return !ExitedWithZero(run) }):
		return InDoubt, "it exited with 0, but " + a.Loss
	case !slices.ContainsFunc(a.Results, func(run *wire.RunStatus) bool { return !ExitedWithZero(run) && !run.GetUntold() }):
		return InDoubt, a.Loss
	case !noRequeue:
		return RunsAgain, ""
	case slices.ContainsFunc(a.Runs, presumed):
		return InDoubt, "there is no word of its end: " + a.Loss
	case !slices.ContainsFunc(a.Work, Began):
		return InDoubt, "it is not known whether it began: " + a.Loss
	}
	return Fails, a.Loss + NotRequeued
}

// WishOf returns the most that the processes of an attempt's pieces have asked for.
func WishOf(runs ...*wire.RunStatus) (wish wire.Wish) {
	for _, run := range runs {
		wish = max(wish, run.GetWish())
	}
	return wish
}

// ExitedWithZero reports whether a piece's work did so by itself, even if the piece counts as lost.
func ExitedWithZero(run *wire.RunStatus) bool {
	return run.GetExitedWithZero() || run.GetOutcome() == wire.Outcome_OUTCOME_COMPLETED ||
		run.GetIfAlive().GetOutcome() == wire.Outcome_OUTCOME_COMPLETED
}

func hasTwoReadings(run *wire.RunStatus) bool { return run.GetBasis() == wire.Basis_BASIS_TWO_READINGS }

// presumed reports whether nobody who saw a piece's end has told of it.
func presumed(run *wire.RunStatus) bool {
	return run.GetBasis() == wire.Basis_BASIS_SILENCE || run.GetUntold() || run.GetOutcome() == wire.Outcome_OUTCOME_UNSPECIFIED
}
