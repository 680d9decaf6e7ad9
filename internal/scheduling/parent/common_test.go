package parent

import (
	"math/rand/v2"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// roomAt works out a bid's room for one start, straight from the definition.
func roomAt(b bid, start core.Time) (room int32) {
	for i, from := range b.quote.From {
		if core.Time(from) <= start {
			room = b.quote.Room[i]
		}
	}
	for hold := b.seen.next; hold != nil; hold = hold.next {
		overlaps := hold.start < start.Add(b.holdLength()) && start.Add(-time.Duration(b.part.wire.Slack)) < hold.start.Add(hold.length)
		if leftOut := hold.kept && hold.keptAs < b.quote.Serial; overlaps && !leftOut {
			room -= hold.nodes
		}
	}
	return room
}

func randomBid(random *rand.Rand) bid {
	seconds := func(n int) time.Duration { return time.Duration(random.IntN(n)) * time.Second }
	b := bid{
		part:  &part{link: &link{}, wire: &wire.Part{Limit: int64(seconds(20)), Slack: int64(seconds(3)), Pieces: []*tuttiv1.Piece{{Nodes: 1 + random.Int32N(4)}}}},
		quote: &wire.Quote{Serial: 5},
		seen:  &sentHold{},
	}
	for from := seconds(10); from < 100*time.Second; from += time.Second + seconds(30) {
		b.quote.From, b.quote.Room = append(b.quote.From, int64(from)), append(b.quote.Room, random.Int32N(10))
	}
	for last := b.seen; random.IntN(6) > 0; last = last.next {
		last.next = &sentHold{
			start:  core.Time(20 * seconds(4)),
			length: core.HoldLength(10 * seconds(2)),
			nodes:  random.Int32N(4),
			kept:   random.IntN(2) == 0,
			keptAs: random.Uint64N(10),
		}
	}
	return b
}

func TestFirstCommonStartAgreesWithTryingEverySecond(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const now = core.Time(5 * time.Second)
	for round := range 5000 {
		bids := []bid{randomBid(random), randomBid(random), randomBid(random)}
		want, wantOK := now, false
		for ; want < core.Time(200*time.Second); want = want.Add(time.Second) {
			wantOK = true
			for _, b := range bids {
				wantOK = wantOK && roomAt(b, want) >= b.part.nodes()
			}
			if wantOK {
				break
			}
		}
		if got, ok := firstCommonStart(bids, now); ok != wantOK || ok && got != want {
			t.Fatalf("round %d: got %v, %v; want %v, %v", round, got, ok, want, wantOK)
		}
	}
}
