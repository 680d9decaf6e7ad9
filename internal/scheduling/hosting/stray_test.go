package hosting_test

import (
	"slices"
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

func TestAnAskIsAnsweredThoughItsHoldIsRetimedFirst(t *testing.T) {
	r := newRig(t, 100)
	p := part(5000, 2)
	r.ask(p)
	hold := r.holdFor(p, &wire.Task{})
	hold.GetHold().Start += int64(time.Minute)
	r.order(hold)
	r.order(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: p.Job, Attempt: 1, Revision: 1}}})
	r.post(askFor(p))
	retime := &wire.Retime{Job: p.Job, Attempt: 1, Revision: 1, Start: hold.GetHold().Start + int64(100*time.Millisecond)}
	news := r.order(&wire.ToChild{Body: &wire.ToChild_Retime{Retime: retime}})
	if !slices.ContainsFunc(news, func(m *wire.ToParent) bool { return m.GetQuote() != nil }) {
		t.Errorf("no quote is in %v", news)
	}
}

func TestAVisitReachesNoJobButItsOwnersGuest(t *testing.T) {
	r := newRig(t, 100)
	own, p := r.fill(2), part(5000, 2)
	r.start(p, 1)
	passed := func(job uint64, owner string) (nodes int) {
		for _, node := range []string{"petrel1", "petrel2", "petrel3", "petrel4"} {
			r.toChild = nil
			r.order(&wire.ToChild{Body: &wire.ToChild_Visit{Visit: &wire.Visit{Job: job, HostJob: own, Owner: owner, Node: node}}})
			if slices.ContainsFunc(r.toChild, func(m *wire.ToChild) bool { return m.GetVisit() != nil }) {
				nodes++
			}
		}
		return nodes
	}
	if got := []int{passed(p.Job, "ana"), passed(p.Job, "olga"), passed(own, "ana"), passed(own, "olga")}; !slices.Equal(got, []int{2, 0, 0, 0}) {
		t.Errorf("visits reached %v nodes", got)
	}
}
