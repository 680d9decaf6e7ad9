// Package audit checks a record against the five promises, from what agents and
// clients saw. It uses none of the schedulers' code, and states their time
// bounds itself, so that a change to either cannot hide a broken promise.
package audit

import (
	"math"
	"sync"

	"tutti/internal/lab/record"
)

// Bounds, in seconds.
const (
	// window is how far a piece's start may be from T, and from its partners'.
	window = 5
	// cleanUp is how long a lone piece, an abandoned hold or a cancelled run may last.
	cleanUp = 30
	// lag is how long news may take between an agent and a scheduler, if both are up.
	lag = 5
	// blur is how far two witnesses' readings of the true clock may differ.
	blur = 0.001
	// grace is how long a job has its nodes for after its limit.
	grace = 5
	// reconnection is how much longer than its fault a silence may last.
	reconnection = 3
	// defaultNodeTimeout is how long silent nodes are waited for, unless the site line says.
	defaultNodeTimeout = 120
	// leastShortFence is the shortest silence after which a machine freezes its jobs, whatever the node timeout.
	leastShortFence = 15
	// rerun is how soon after a machine's death its job runs again, on a site with room.
	rerun = 15 * 60
	// An outage of up to longOutage stops nothing that has run for longer than young.
	longOutage = 10 * 60
	young      = 2 * 60
	// linkLease is how long a cluster keeps its holds without the parent.
	linkLease = 25
	// writtenOff is how long nodes are silent before the holds are fitted without them.
	writtenOff = 10
	// A job keeps its reserved start through a shortAbsence of nodes. None is expected
	// back later than absenceKept from now.
	shortAbsence = 12 * 60
	absenceKept  = 15 * 60
	// jointAge is how old the joint start of a workflow near the front of a queue may be.
	jointAge = 5
)

// never is the time of something that the record does not show happening.
var never = math.Inf(1)

// Check audits a record. It does not change it.
func Check(r *record.Record) *Report {
	h := newHistory(r)
	report := &Report{Promises: [5]Verdict{
		{Name: "start together"}, {Name: "one job per node"}, {Name: "nothing lost"},
		{Name: "rank order"}, {Name: "true answers"},
	}, Recovery: Verdict{Name: "node failures"}}
	var checks sync.WaitGroup
	for i, check := range []func(*Verdict){h.checkStarts, h.checkNodes, h.checkDurability, h.checkOrder, h.checkAnswers} {
		checks.Go(func() { check(&report.Promises[i]) })
	}
	checks.Go(func() { h.checkRecovery(&report.Recovery) })
	checks.Go(func() { report.Scripts = h.checkScripts() })
	report.Appointments = h.countAppointments()
	checks.Wait()
	return report
}
