package session

import (
	"slices"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// emptyRuns returns a message that has two bytes for each of some large structures.
func emptyRuns(n int) *wire.Message {
	report := &wire.Report{Pieces: slices.Repeat([]*wire.RunStatus{{}}, n)}
	return &wire.Message{Body: &wire.Message_ToParent{ToParent: &wire.ToParent{Body: &wire.ToParent_Report{Report: report}}}}
}

func TestAPartnersMessagesAreWeighedBeforeTheyAreDecoded(t *testing.T) {
	for name, c := range map[string]struct {
		message      *wire.Message
		sent, arrive int
	}{
		"many that are dense":   {emptyRuns(64), 2000, 2000},
		"many large scripts":    {note(1, 1, 2<<20), 20, 20},
		"one that is heavy":     {emptyRuns(100_000), 1, 1},
		"many that are heavy":   {emptyRuns(100_000), 5, 1},
		"one that is too heavy": {emptyRuns(1_000_000), 1, 0},
	} {
		n := newNetwork(t, testSite, 1)
		here, there := core.PartnerPeer(1), core.PartnerPeer(2)
		ends := map[core.Peer]*end{}
		for self, other := range map[core.Peer]core.Peer{here: there, there: here} {
			e := n.start(replica(parentPeer, 1), 1)
			e.addr = replica(self, 1)
			e.table.SetPartners([]core.Partner{{Number: other.Partner()}})
			n.ends[e.addr], ends[self] = e, e
			e.advance()
		}
		n.run(time.Second)
		ends[there].say(here, slices.Repeat([]*wire.Message{c.message}, c.sent)...)
		n.run(time.Second)
		if e := ends[here]; len(e.received) != c.arrive || (e.closes == 0) != (c.sent == c.arrive) {
			t.Errorf("%s: %d arrived, and %d sessions ended", name, len(e.received), e.closes)
		}
		if slices.ContainsFunc(n.sent, func(p packet) bool { return core.Weight(p.segment) > SegmentBytes+1024 }) {
			t.Errorf("%s: a segment is too heavy for a border", name)
		}
	}
}
