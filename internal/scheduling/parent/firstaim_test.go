package parent

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

// letInTwo lets in two workflows that share a. The later one has all its quotes, and b has yet to answer for the earlier.
func letInTwo(t *testing.T) *rig {
	r := newRig(t)
	r.submit(spec("a", "b"))
	for _, other := range []string{"b", "c"} {
		s := spec("a", other)
		s.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: first}}
		r.submit(s)
	}
	r.call("ann", &tuttiv1.CancelRequest{Id: first})
	r.transcript()
	earlier := room(0, 10)
	earlier.Serial = 1
	r.quote(a, 2*first, earlier)
	r.quoteKept(3*first, 10)
	r.expect("")
	return r
}

// quoteKept has a and c keep a start at once for a workflow, with room for so many nodes.
func (r *rig) quoteKept(job uint64, nodes float64) {
	for _, group := range []int{a, c} {
		kept := room(0, nodes)
		kept.KeptUntil, kept.Serial = at(2), job
		r.quote(group, job, kept)
	}
}

func TestAWorkflowIsPromisedAStartBehindAFirstJointStartThatItsQuotesLacked(t *testing.T) {
	r := letInTwo(t)
	r.quote(b, 2*first, &wire.Quote{Estimate: at(10), Serial: 1})
	r.expect("a decline, a hold 1.1 at 124, c hold 1.1 at 124")
}

func TestAFirstJointStartAfterAWorkflowsEndCostsItNothing(t *testing.T) {
	r := letInTwo(t)
	r.quote(b, 2*first, &wire.Quote{Estimate: at(100_000), Serial: 1})
	r.expect("a decline, a hold 1.1 at 0, c hold 1.1 at 0")
}

func TestASilentClusterKeepsALaterWorkflowWaitingOnlyBriefly(t *testing.T) {
	r := letInTwo(t)
	r.until(0.49)
	r.expect("")
	r.until(0.5)
	r.expect("a hold 1.1 at 0.5, c hold 1.1 at 0.5")
}

func TestAKeptStartWithRoomToSpareWaitsForNoEarlierQuote(t *testing.T) {
	r := letInTwo(t)
	r.submit(spec("a", "c"))
	r.transcript()
	r.quoteKept(4*first, 30)
	r.expect("a hold 1.1 at 0, c hold 1.1 at 0")
}

// Each of the stream has its turn on a, and b answers none.
func TestAStreamOfRoundsThatLackAQuoteKeepsASubmitterWaitingOnlyOnce(t *testing.T) {
	r := letInTwo(t)
	r.submit(spec("a", "c"))
	r.transcript()
	r.quoteKept(4*first, 20)
	for i := uint64(5); i < 9; i++ {
		r.until(float64(i-4) / 10)
		r.expect("")
		r.submit(spec("a", "b"))
		r.transcript()
		later := room(0, 10)
		later.Serial = i * first
		r.quote(a, i*first, later)
	}
	r.until(0.5)
	r.expect("a hold 1.1 at 0.5, c hold 1.1 at 0.5, a hold 1.1 at 0.5, c hold 1.1 at 0.5")
}
