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
)

// CallRoll asks the other nodes of a script that has exited whether they still stand by for it. It reports
// whether all of those in its roster do, which may be nil, and lists the het groups of which all do.
func CallRoll(order *wire.StartShare, roster *wire.Roster) (whole bool, pieces []int32) {
	ctx, cancel := context.WithTimeout(context.Background(), rollPatience)
	defer cancel()
	var calls sync.WaitGroup
	answered := make([]bool, len(order.Setting.GetMeeting().GetLeads()))
	for piece := 1; piece < len(answered) && order.Task.Script.GetHetjob(); piece++ {
		calls.Go(func() { answered[piece] = callPiece(ctx, EndpointOfPiece(order, piece)) == nil })
	}
	whole = roster != nil && callAll(ctx, nil, roster) == nil
	calls.Wait()
	for piece, all := range answered {
		if all {
			pieces = append(pieces, int32(piece))
		}
	}
	return whole, pieces
}

// callPiece calls the first node of another het group, and the rest through that.
func callPiece(ctx context.Context, first *wire.Endpoint) error {
	way, layout := []*wire.Endpoint{first}, &wire.Layout{}
	if err := call(ctx, way, layout); err != nil {
		return err
	}
	if layout.Refusal != "" {
		return errors.New(layout.Refusal)
	}
	return callAll(ctx, way, layout.Roster)
}

func callAll(ctx context.Context, through []*wire.Endpoint, roster *wire.Roster) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(rollWidth)
	for i, endpoint := range roster.GetEndpoints() {
		if i > 0 { // The first stands for the share that has the roster.
			calls.Go(func() error { return call(ctx, append(slices.Clip(through), endpoint), &wire.Layout{}) })
		}
	}
	return calls.Wait()
}

// call gets a word from the watchdog at the end of a way. One that has begun to stop its tasks gives none.
func call(ctx context.Context, way []*wire.Endpoint, layout *wire.Layout) error {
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
	return link.Receive(layout)
}
