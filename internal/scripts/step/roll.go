package step

import (
	"context"
	"errors"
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
	if !failed && len(roster.GetEndpoints()) > fewestForwarded {
		if roll = callRoll(order, roster, false, true); roll.whole && len(roll.pieces) == otherPieces(order) {
			return roll
		}
	}
	direct := callRoll(order, roster, failed, false)
	direct.wish = max(direct.wish, roll.wish)
	return direct
}

func callRoll(order *wire.StartShare, roster *wire.Roster, failed, forwarded bool) (roll Roll) {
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
	roll.whole, roll.pieces = round{forwarded: forwarded, call: func(via forwarders, way []*wire.Endpoint, layout *wire.Layout) error {
		began := time.Now()
		err := call(ctx, via, way, func(link *Link) error { return link.Receive(layout) })
		probes.Go(func() { probe(way, layout.Roster) })
		mu.Lock()
		defer mu.Unlock()
		deadline, _ := ctx.Deadline()
		roll.wish, roll.unreached = max(roll.wish, layout.Wish), roll.unreached || cutOff(err, deadline.Sub(began))
		return err
	}}.all(order, roster)
	probes.Wait()
	return roll
}

// ShareTiming gives each of a script's other nodes a fresh timing, and passes on its answer. It reports whether all had it.
func ShareTiming(order *wire.StartShare, roster *wire.Roster, own func() *wire.Timing, hear func(*wire.Timing)) bool {
	whole, pieces := round{call: func(via forwarders, way []*wire.Endpoint, layout *wire.Layout) error {
		ctx, cancel := context.WithTimeout(context.Background(), timingPatience)
		defer cancel()
		return call(ctx, via, way, func(link *Link) error {
			if err := link.Receive(layout); err != nil {
				return err
			}
			link.Send(&wire.Claim{Timing: own()})
			answer := &wire.Grant{}
			err := link.Receive(answer)
			hear(answer.Timing)
			return err
		})
	}}.all(order, roster)
	return whole && len(pieces) == otherPieces(order)
}

// otherPieces counts the het groups that a script has besides its own.
func otherPieces(order *wire.StartShare) int {
	if !order.Task.Script.GetHetjob() {
		return 0
	}
	return max(0, len(order.Setting.GetMeeting().GetLeads())-1)
}

// A round is one call to each of a script's other nodes.
type round struct {
	forwarded bool
	// call reads the layout of the node at the end of a way.
	call func(via forwarders, way []*wire.Endpoint, layout *wire.Layout) error
}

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
	if err := r.call(nil, way, layout); err != nil {
		return err
	}
	if layout.Refusal != "" {
		return errors.New(layout.Refusal)
	}
	return r.rest(way, layout.Roster)
}

func (r round) rest(through []*wire.Endpoint, roster *wire.Roster) error {
	endpoints := roster.GetEndpoints()
	endpoints = endpoints[min(1, len(endpoints)):] // The first stands for the share that has the roster.
	return callEach(through, endpoints, r.forwarded, func(via forwarders, i int) error {
		return r.call(via, append(slices.Clip(through), endpoints[i]), &wire.Layout{})
	})
}

// callEach makes a call for each endpoint, and returns the first error.
func callEach(through, endpoints []*wire.Endpoint, forwarded bool, call func(via forwarders, i int) error) error {
	var calls errgroup.Group
	var via forwarders
	if forwarded {
		via = chooseForwarders(through, endpoints, nil)
		defer via.close()
	}
	if via == nil {
		calls.SetLimit(rollWidth)
	}
	for i := range endpoints {
		calls.Go(func() error { return call(via, i) })
	}
	return calls.Wait()
}

// call talks to the watchdog at the end of a way. One that has begun to stop its tasks takes no call.
func call(ctx context.Context, via forwarders, way []*wire.Endpoint, talk func(*Link) error) error {
	errand := &wire.Errand{Body: &wire.Errand_Allocator{Allocator: true}}
	return callFor(ctx, via, way, errand, func(link *Link, _ *wire.Reception) error { return talk(link) })
}

func callFor(ctx context.Context, via forwarders, way []*wire.Endpoint, errand *wire.Errand, talk func(*Link, *wire.Reception) error) error {
	conn, link, reception, err := via.ask(ctx, way, errand)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	return talk(link, reception)
}
