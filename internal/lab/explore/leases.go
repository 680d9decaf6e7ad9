package explore

import (
	"cmp"
	"fmt"
	"slices"

	"tutti/internal/lab/record"
)

// leaseGap is the most seconds by which a piece may outlive a partner's lease.
const leaseGap = 30

// checkLeases checks that partners die together when a lease runs out. The audit
// lets a cut excuse a partner that cannot be told, but a lease needs no telling.
// An ordinary job with a choice has no partner, so its nodes are left to the audit, as any job's are.
// Every run must have ended.
func checkLeases(played *record.Record) error {
	type attempt struct {
		id     string
		number uint32
	}
	ordinary := map[string]bool{}
	for _, s := range played.Submits {
		ordinary[s.ID] = len(s.Pieces) == 1 && !s.Book && s.ForParent()
	}
	firstBad := map[attempt]record.Run{}
	for _, run := range played.CountedRuns() {
		key := attempt{run.ID, run.Attempt}
		if run.Frozen != nil {
			run.End = cmp.Or(run.Cleared, run.End) // It ended as it was frozen, but its lease only then.
		}
		if first, ok := firstBad[key]; !ordinary[run.ID] && run.Outcome != record.Completed && (!ok || *run.End < *first.End) {
			firstBad[key] = run
		}
	}
	for _, run := range played.Runs {
		if first := firstBad[attempt{run.ID, run.Attempt}]; first.Outcome == record.KilledAlone && !wasOrdered(played, first) && *run.End > *first.End+leaseGap && !givenUp(played, run, *first.End) {
			return fmt.Errorf("a lease of %s ran out on %s at %.3f, but it ran on %s until %.3f", run.ID, first.Nodes, *first.End, run.Nodes, *run.End)
		}
	}
	return nil
}

// wasOrdered reports whether a run's machine says that it was told to stop, and so had not run out of lease. It
// may end before a script that was lost earlier, and is still in its grace.
func wasOrdered(played *record.Record, run record.Run) bool {
	return slices.ContainsFunc(played.Processes, func(p record.Process) bool {
		return p.ID == run.ID && p.Attempt == run.Attempt && p.Ordered && p.Outcome == record.KilledAlone && slices.Contains(expand(run.Nodes), expand(p.Nodes)[0])
	})
}

// givenUp reports whether a machine of a run's attempt had been silent for the node timeout at some time.
// The others are then stopped by order, and not by their leases.
func givenUp(played *record.Record, run record.Run, at float64) bool {
	var nodes []string
	for _, other := range played.Runs {
		if other.ID == run.ID && other.Attempt == run.Attempt {
			nodes = append(nodes, expand(other.Nodes)...)
		}
	}
	return slices.ContainsFunc(played.Faults, func(f record.Fault) bool {
		return f.How != "" && f.At+played.Site.NodeTimeout <= at && slices.ContainsFunc(expand(f.Nodes), func(node string) bool {
			return slices.Contains(nodes, node) && silentFor(played, f, node) >= played.Site.NodeTimeout
		})
	})
}

// silentFor returns how long a node's silence that a fault began lasted, if others carried it on with no gap.
func silentFor(played *record.Record, first record.Fault, node string) float64 {
	until := first.At + first.For
	for _, f := range slices.SortedFunc(slices.Values(played.Faults), func(a, b record.Fault) int { return cmp.Compare(a.At, b.At) }) {
		if f.How != "" && slices.Contains(expand(f.Nodes), node) && first.At <= f.At && f.At <= until {
			until = max(until, f.At+f.For)
		}
	}
	return until - first.At
}
