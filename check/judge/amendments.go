package judge

import (
	"slices"
	"strings"

	"tutti/check/record"
)

const amending = "Extensions, one piece's cancel, and excluded nodes"

var (
	allOrNone = newRule(amending, "every script has the new limit if an extension was granted, and the old one if it was refused")
	pieceGoes = newRule(amending, "a cancelled piece is dead within 30 s")
	restStays = newRule(amending, "the rest of its workflow runs on, and completes")
	keptOff   = newRule(amending, "no job gets a node that it excludes")
)

// extend gives a job the limit that it was granted, by which every rule then goes.
func (o *order) extend() {
	if o.granted(record.Extend) != never {
		longer := *o.Ask
		longer.Limit, o.Ask = o.calls[record.Extend][0].Limit, &longer
	}
}

func (t *trial) judgeExtension(j *job) {
	for _, a := range j.attempts {
		if len(j.calls[record.Extend]) == 0 || t.spoilt(j, a) {
			continue
		}
		for _, script := range a.scripts {
			right := script.Last <= script.Start+j.Limit+slack
			if script.Term != 0 {
				right = a.launch+j.Limit-slack <= script.Term && script.Term <= script.Start+j.Limit+slack
			}
			t.check(allOrNone, right, "%v had %g s from %.2f; a script had SIGTERM at %.2f, and lived until %.2f", j, j.Limit, a.launch, script.Term, script.Last)
		}
	}
}

// mayRefuseExtension takes a refusal's word that the nodes are needed, since holds cannot be seen.
func (t *trial) mayRefuseExtension(call *record.Call) bool {
	j := t.byID[call.ID]
	if j != nil && strings.Contains(call.Error, "run into a maintenance window") && t.meetsWindow(j, call) {
		return true
	}
	return j != nil && (strings.Contains(call.Error, "needed") || union(j.late, t.during(shaken, append(j.Clusters(), j.Group())...)).touch(call.Sent, call.Back) ||
		!slices.ContainsFunc(j.attempts, func(a *attempt) bool { return a.launch < call.Sent && call.Back < a.launch+j.Limit-arming-slack }))
}

// meetsWindow reports whether the limit that a call asks for, with the grace and any epilog, reaches a window on one of the job's nodes.
func (t *trial) meetsWindow(j *job, call *record.Call) bool {
	needs := call.Limit + grace + slack
	if t.Programs != "" {
		needs += record.PrologLimit + 1 // That is the epilog's limit too.
	}
	return slices.ContainsFunc(t.calls[record.Book], func(book *record.Call) bool {
		closed := func(node string) bool { return slices.Contains(book.Nodes, node) }
		return book.Outcome != record.Refused && book.Sent < call.Back && call.Sent < book.Until+slack && slices.ContainsFunc(j.attempts, func(a *attempt) bool {
			return a.launch < call.Back && call.Sent < j.late.passed(a.to)+window && book.From < a.launch+needs &&
				slices.ContainsFunc(a.scripts, func(script *record.Note) bool { return slices.ContainsFunc(script.Nodes, closed) })
		})
	})
}

// dismissed reports whether a script was stopped after the cancel of its piece had been sent.
func (j *job) dismissed(script *record.Note) bool {
	return script.Piece == len(j.Pieces)-1 && script.Exit == nil && j.firstSent(record.Dismiss) <= script.Last+beat && script.Launch <= j.granted(record.Dismiss)
}

func (t *trial) judgeDismissal(j *job) {
	granted := j.granted(record.Dismiss)
	for _, a := range j.attempts {
		if granted == never || granted < a.launch {
			continue
		}
		for _, script := range a.scripts {
			if script.Piece == len(j.Pieces)-1 {
				t.check(pieceGoes, script.Last <= t.stopBy(j, script, granted), "%v had a piece cancelled at %.2f, which ran until %.2f", j, granted, script.Last)
			} else if granted < ownEnd(script, j.Pieces[script.Piece].Act) && !t.spoilt(j, a) {
				t.check(restStays, script.Exit != nil && j.end.State == record.Completed, "%v had a piece cancelled at %.2f, and is %s", j, granted, j.end.State)
			}
		}
	}
}

func (t *trial) judgeExclusion(j *job) {
	for _, node := range j.Pieces[0].Exclude {
		for _, a := range j.attempts {
			t.check(keptOff, !slices.ContainsFunc(a.notes(), func(note *record.Note) bool { return slices.Contains(note.Nodes, node) }), "%v ran on %s", j, node)
		}
	}
}
