package parent

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

// newcomers lets in two workflows that share a. The later one has all its quotes, and b has yet to answer for the earlier.
func newcomers(t *testing.T) *rig {
	r := newRig(t)
	r.submit(spec("a", "b"))
	for _, other := range []string{"b", "c"} {
		s := spec("a", other)
		s.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: first}}
		r.submit(s)
	}
	r.call("ann", &tuttiv1.CancelRequest{Id: first})
	r.transcript()
	r.quote(a, 2*first, room(0, 10))
	r.quoteKept(3 * first)
	r.expect("")
	return r
}

// quoteKept has a and c keep a start at once for a workflow.
func (r *rig) quoteKept(job uint64) {
	for _, group := range []int{a, c} {
		kept := room(0, 10)
		kept.KeptUntil = at(2)
		r.quote(group, job, kept)
	}
}

func TestANewcomerAsksAgainOnceTheJointStartAheadOfItHasBeenSent(t *testing.T) {
	r := newcomers(t)
	r.quote(b, 2*first, &wire.Quote{Surveyed: true})
	r.until(0.1)
	r.expect("a decline")
	r.hear(b, &wire.ToParent{Body: &wire.ToParent_Survey{Survey: &wire.Survey{Parts: []*wire.Openings{{Job: 2 * first, Edges: []int64{at(1000)}}}}}})
	r.until(0.15)
	r.expect("a decline, c decline, a ask firm, c ask firm")
	r.quoteKept(3 * first)
	r.expect("a hold 1.1 at 0.15, c hold 1.1 at 0.15")
}

func TestASilentClusterKeepsALaterNewcomerWaitingOnlyBriefly(t *testing.T) {
	r := newcomers(t)
	r.until(0.49)
	r.expect("")
	r.until(0.5)
	r.expect("a decline, c decline, a ask firm, c ask firm")
	r.quoteKept(3 * first)
	r.expect("a hold 1.1 at 0.5, c hold 1.1 at 0.5")
}

func TestASubmissionWaitsForNoNewcomer(t *testing.T) {
	r := newcomers(t)
	r.submit(spec("a", "c"))
	r.transcript()
	r.quoteKept(4 * first)
	r.expect("a hold 1.1 at 0, c hold 1.1 at 0")
}
