package step

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/wire"
)

const (
	// rollPatience is how long the news of an exit waits for nodes that do not answer.
	rollPatience = 1500 * time.Millisecond
	// rollWidth is how many nodes of a piece are tried at once.
	rollWidth = 64
	// timingPatience is how long one node has to take a timing.
	timingPatience = 3 * time.Second
)

// CallRoll asks the other nodes of a script that has exited whether they still stand by for it. It reports
// whether all of those in its roster do, which may be nil, and lists the het groups of which all do.
// A node that answers may never be heard by a scheduler, so its wish is added to wishes.
func CallRoll(order *wire.StartShare, roster *wire.Roster, wishes *Wished) (whole bool, pieces []int32) {
	ctx, cancel := context.WithTimeout(context.Background(), rollPatience)
	defer cancel()
	return round(func(way []*wire.Endpoint, layout *wire.Layout) error {
		err := call(ctx, way, func(link *Link) error { return link.Receive(layout) })
		wishes.Add(layout.Wish)
		return err
	}).all(order, roster)
}

// ShareTiming gives each of a script's other nodes a fresh timing, and passes on its answer. It reports whether all had it.
func ShareTiming(order *wire.StartShare, roster *wire.Roster, own func() *wire.Timing, hear func(*wire.Timing)) bool {
	whole, pieces := round(func(way []*wire.Endpoint, layout *wire.Layout) error {
		ctx, cancel := context.WithTimeout(context.Background(), timingPatience)
		defer cancel()
		return call(ctx, way, func(link *Link) error {
			if err := link.Receive(layout); err != nil {
				return err
			}
			link.Send(&wire.Claim{Timing: own()})
			answer := &wire.Grant{}
			err := link.Receive(answer)
			hear(answer.Timing)
			return err
		})
	}).all(order, roster)
	return whole && len(pieces) == otherPieces(order)
}

// otherPieces counts the het groups that a script has besides its own.
func otherPieces(order *wire.StartShare) int {
	if !order.Task.Script.GetHetjob() {
		return 0
	}
	return max(0, len(order.Setting.GetMeeting().GetLeads())-1)
}

// A round calls the node at the end of a way, and reads its layout.
type round func(way []*wire.Endpoint, layout *wire.Layout) error

// all calls every other node of a script, and returns as CallRoll does.
func (r round) all(order *wire.StartShare, roster *wire.Roster) (whole bool, pieces []int32) {
	var calls sync.WaitGroup
	answered := make([]bool, otherPieces(order))
	for i := range answered {
		calls.Go(func() { answered[i] = r.piece(EndpointOfPiece(order, i+1)) == nil })
	}
	whole = roster != nil && r.rest(nil, roster) == nil
	calls.Wait()
	for i, all := range answered {
		if all {
			pieces = append(pieces, int32(i+1))
		}
	}
	return whole, pieces
}

// piece calls the first node of another het group, and the rest through that.
func (r round) piece(first *wire.Endpoint) error {
	way, layout := []*wire.Endpoint{first}, &wire.Layout{}
	if err := r(way, layout); err != nil {
		return err
	}
	if layout.Refusal != "" {
		return errors.New(layout.Refusal)
	}
	return r.rest(way, layout.Roster)
}

func (r round) rest(through []*wire.Endpoint, roster *wire.Roster) error {
	var calls errgroup.Group
	calls.SetLimit(rollWidth)
	for i, endpoint := range roster.GetEndpoints() {
		if i > 0 { // The first stands for the share that has the roster.
			calls.Go(func() error { return r(append(slices.Clip(through), endpoint), &wire.Layout{}) })
		}
	}
	return calls.Wait()
}

// call talks to the watchdog at the end of a way. One that has begun to stop its tasks takes no call.
func call(ctx context.Context, way []*wire.Endpoint, talk func(*Link) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	lock, err := Lock(way[0].Key)
	if err != nil {
		return err
	}
	conn, err := knock(ctx, net.Dialer{}, way[0].Address, lock)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	link := NewLink(conn, conn)
	for _, endpoint := range way[1:] {
		if _, err := ask(ctx, conn, link, &wire.Errand{Body: &wire.Errand_Onward{Onward: endpoint}}); err != nil {
			return err
		}
	}
	if _, err := ask(ctx, conn, link, &wire.Errand{Body: &wire.Errand_Allocator{Allocator: true}}); err != nil {
		return err
	}
	return talk(link)
}
