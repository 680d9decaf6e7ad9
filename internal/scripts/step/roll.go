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
	// secondTry is how long TCP takes to make up for one lost packet at the start of a connection.
	secondTry = 1200 * time.Millisecond
	// rollWidth is how many nodes of a piece are tried at once.
	rollWidth = 64
	// timingPatience is how long one node has to take a timing.
	timingPatience = 3 * time.Second
)

// A Roll is what a script's other nodes said as it exited.
type Roll struct {
	// whole says that all in its roster still stood by, and pieces lists the het groups of which all did.
	whole  bool
	pieces []int32
	// wish is the most that the job has asked for on them, which no scheduler may ever hear from there.
	wish wire.Wish
	// unreached says that one was cut off.
	unreached bool
}

// AddTo completes the state of the script's share.
func (r Roll) AddTo(state *wire.ShareState) {
	state.Whole, state.WholePieces, state.Unreached, state.Wish = r.whole, r.pieces, r.unreached, max(state.Wish, r.wish)
}

// CallRoll asks the other nodes of a script that has exited whether they still stand by for it. If it
// has failed, it also asks whether they can reach each other. The roster may be nil.
func CallRoll(order *wire.StartShare, roster *wire.Roster, failed bool) (roll Roll) {
	ctx, cancel := context.WithTimeout(context.Background(), rollPatience)
	defer cancel()
	probing, endProbes := context.WithTimeout(context.Background(), probePatience)
	defer endProbes()
	var mu sync.Mutex
	var probes sync.WaitGroup
	probe := func(through []*wire.Endpoint, roster *wire.Roster) {
		if failed && roster != nil && cutAmong(probing, through, roster) {
			mu.Lock()
			defer mu.Unlock()
			roll.unreached = true
		}
	}
	probes.Go(func() { probe(nil, roster) })
	roll.whole, roll.pieces = round(func(way []*wire.Endpoint, layout *wire.Layout) error {
		began := time.Now()
		err := call(ctx, way, func(link *Link) error { return link.Receive(layout) })
		probes.Go(func() { probe(way, layout.Roster) })
		mu.Lock()
		defer mu.Unlock()
		deadline, _ := ctx.Deadline()
		roll.wish, roll.unreached = max(roll.wish, layout.Wish), roll.unreached || cutOff(err, deadline.Sub(began))
		return err
	}).all(order, roster)
	probes.Wait()
	return roll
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
	errand := &wire.Errand{Body: &wire.Errand_Allocator{Allocator: true}}
	return callFor(ctx, way, errand, func(link *Link, _ *wire.Reception) error { return talk(link) })
}

func callFor(ctx context.Context, way []*wire.Endpoint, errand *wire.Errand, talk func(*Link, *wire.Reception) error) error {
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
	reception, err := ask(ctx, conn, link, errand)
	if err != nil {
		return err
	}
	return talk(link, reception)
}
