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
)

// never is the time of something that the record does not show happening.
var never = math.Inf(1)

// Check audits a record. It does not change it.
func Check(r *record.Record) *Report {
	h := newHistory(r)
	report := &Report{Promises: [5]Verdict{
		{Name: "start together"}, {Name: "one job per node"}, {Name: "nothing lost"},
		{Name: "rank order"}, {Name: "true answers"},
	}}
	var checks sync.WaitGroup
	for i, check := range []func(*Verdict){h.checkStarts, h.checkNodes, h.checkDurability, h.checkOrder, h.checkAnswers} {
		checks.Go(func() { check(&report.Promises[i]) })
	}
	report.Appointments = h.countAppointments()
	checks.Wait()
	return report
}
