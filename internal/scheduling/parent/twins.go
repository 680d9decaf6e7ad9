package parent

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// Twins are workflows of one owner that ask for the same. A start that suits one suits its elders too, which may have missed it
// only because they were resting or would gain too little. So it has the first that it would pass ask at once, and asks again
// behind that. See journal/bugs/bug-4100-moves-out-of-order.md.
const (
	// mostTwins is how many promised twins are kept in order. One gap may move every one of them.
	mostTwins = 16
	// twinTries is how often an elder that does not move is asked, before it is passed.
	twinTries = 2
	// Starts within abreast of each other are in no order.
	abreast = 250 * time.Millisecond
)

const elderSetsT = "its owner's earlier workflow of the same shape goes first"

// A brood has the twins that have a start, and have yet to make it.
type brood struct {
	likeness string
	members  []*workflow
}

// broods is by likeness.
type broods map[string]*brood

// twinship is a workflow's standing among its twins.
type twinship struct {
	brood *brood
	index int
	// Until urgedUntil, a move of any gain is worth it.
	urgedUntil core.Time
	// urged has the elders that it has given way to, in the agreement in progress.
	urged []urging
	// followers wait for its next step.
	followers []*workflow
}

// An urging is an elder, and the start that it had.
type urging struct {
	job   uint64
	start core.Time
}

// likeness is the same for twins. It is empty if w's start or shape is not free to follow another's, or Slurm has a say in its order.
func (w *workflow) likeness() string {
	if w.menu != nil || w.spec.FixedStart || w.spec.Book || w.spec.Urgent || w.ordinary() || w.isTenant() {
		return ""
	}
	var key []byte
	for _, pt := range w.parts {
		m := pt.wire
		asked := &wire.Part{User: m.User, Account: m.Account, Begin: m.Begin, Deadline: m.Deadline, Limit: m.Limit, Grace: m.Grace, Pieces: m.Pieces}
		var err error
		if key, err = (proto.MarshalOptions{Deterministic: true}).MarshalAppend(key, asked); err != nil || pt.link.traits != nil {
			return ""
		}
	}
	return string(key)
}

// followTwins comes after each of w's steps.
func (n *negotiator) followTwins(w *workflow) {
	n.wakeLive(w.twin.followers)
	w.twin.followers = nil
	if promised := w.committed() || w.row.Stage == rows.ParentProgress_STAGE_GO; !promised || n.live[w.id] != w {
		n.broods.leave(w)
	} else if w.twin.brood == nil {
		n.broods.join(w)
	}
}

func (all broods) join(w *workflow) {
	likeness := w.likeness()
	if likeness == "" {
		return
	}
	if all[likeness] == nil {
		all[likeness] = &brood{likeness: likeness}
	}
	b := all[likeness]
	w.twin.brood, w.twin.index, b.members = b, len(b.members), append(b.members, w)
}

func (all broods) leave(w *workflow) {
	b := w.twin.brood
	if b == nil {
		return
	}
	last := len(b.members) - 1
	b.members[w.twin.index], b.members[last].twin.index = b.members[last], w.twin.index
	b.members, w.twin = slices.Delete(b.members, last, last+1), twinship{}
	if last == 0 {
		delete(all, b.likeness)
	}
}

// eldersAfter returns those of w's that are held for a later start than some.
func (all broods) eldersAfter(w *workflow, start core.Time) (elders []*workflow) {
	b := w.twin.brood
	if b == nil && len(all) > 0 {
		b = all[w.likeness()]
	}
	if b == nil || len(b.members) > mostTwins {
		return nil
	}
	for _, e := range b.members {
		if e.id < w.id && e.spec.Priority == w.spec.Priority && e.heldFor() > start.Add(abreast) {
			elders = append(elders, e)
		}
	}
	return elders
}

// heldFor returns the start of the latest holds that were sent for w.
func (w *workflow) heldFor() core.Time {
	if w.phase == holding {
		return w.round.start
	}
	return w.start()
}

// behindElders puts a round's start off behind the elders that are too near their own to move. A first start goes behind all,
// so that no submitter waits for their moves. It also returns the first elder that is still passed, and has not been urged in vain.
func (n *negotiator) behindElders(w *workflow, r *round, o outlook) (_ outlook, passed *workflow) {
	if !o.firm {
		return o, nil
	}
	elders, near := n.broods.eldersAfter(w, o.start), n.env.Now().Add(core.ArmAhead+core.MoveGain(0))
	for _, e := range elders {
		if start := e.heldFor(); o.start < start && (start <= near || !w.decided()) {
			if later := r.outlook(start); later.firm && later.start <= w.lastStart(r.poll) {
				o = later
				o.reason = elderSetsT
			}
		}
	}
	for _, e := range elders {
		if e.heldFor() > max(near, o.start.Add(abreast)) && w.mayUrge(e) && (passed == nil || e.id < passed.id) {
			passed = e
		}
	}
	return o, passed
}

func (w *workflow) mayUrge(elder *workflow) bool {
	tries := 0
	for _, u := range w.twin.urged {
		if u == (urging{elder.id, elder.start()}) {
			tries++
		}
	}
	return tries < twinTries && len(w.twin.urged) < twinTries*mostTwins
}

// giveWay has an elder ask for the room that w was quoted. If the elder is in an agreement of its own, w first waits a little for that.
func (n *negotiator) giveWay(w *workflow, r *round, elder *workflow) {
	now := n.env.Now()
	elder.twin.urgedUntil = now.Add(holdPatience)
	if r.awaitsElderUntil == 0 {
		r.awaitsElderUntil = now.Add(offerPatience)
	}
	if elder.phase != idle && !n.reached(w, r.awaitsElderUntil) {
		if !slices.Contains(elder.twin.followers, w) {
			elder.twin.followers = append(elder.twin.followers, w)
		}
		return
	}
	n.endRound(w, false)
	w.phase, w.forced, w.twin.urged = due, w.forced+1, append(w.twin.urged, urging{elder.id, elder.start()})
	elder.hasten()
	n.wake(elder)
	n.wake(w)
}

// gainsBy reports whether a promised workflow should move to a start.
func (w *workflow) gainsBy(start, now core.Time) bool {
	return worthMoving(now, w.start(), start) || now < w.twin.urgedUntil && start.Add(abreast) < w.start()
}
