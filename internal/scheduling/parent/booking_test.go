package parent

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

// The hold may be on other nodes, and only the child can tell.
func TestAHoldSentSinceTheQuoteDoesNotCostABookingItsStart(t *testing.T) {
	now, start := core.TimeOf(100), core.TimeOf(130)
	for _, booked := range []bool{false, true} {
		pl := &poll{bids: []bid{{
			part: &part{
				link: &link{cluster: &site.Cluster{Name: "a"}},
				wire: &wire.Part{Begin: int64(start), Limit: int64(time.Minute), Booked: booked, Pieces: []*tuttiv1.Piece{{Nodes: 2}}},
			},
			quote: &wire.Quote{Turn: true, Estimate: int64(start), From: []int64{int64(start), int64(start) + 1}, Room: []int32{2, 0}},
			seen:  &sentHold{next: &sentHold{start: now, length: time.Hour, nodes: 1}},
		}}}
		if o := pl.outlook(now); o.firm != booked || o.start != start {
			t.Errorf("booked: %v, and the outlook is %+v", booked, o)
		}
	}
}
