package bridge

import (
	"cmp"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
	"tutti/internal/text/hostlist"
	"tutti/internal/text/units"
)

// Slurm calls a job over while a node that it has given up still runs it. So whatever a pilot was told to run, and however
// that ended, each of its nodes is unheard, and the piece has a fence, until one of these shows that the node is empty:
//  1. Its guard says so, to the pilot or to the bridge, once the job can begin no more steps.
//  2. Slurm has ended the job, and has since had the node in service for goneAfter, while its guard has not said otherwise.
//     The node's own slurmd has then killed the job there. That is all that can be known if it killed the guard too.
//  3. An admin declares it dead.
//  4. The fence runs out, by which time the guard has emptied the node unasked, and the watchdog has frozen the script.
//
// No guard answers for the script, so its node needs the pilot's word too. That word may correct the outcome, even past the fence.

const (
	// wordTime is how long after its end a piece may be corrected.
	wordTime = units.Day
	// longestName bounds a node's.
	longestName = 255
)

// sightings is what this leader has seen of a pilot's nodes. A new one begins afresh, which only makes it wait longer.
type sightings struct {
	// listed is when Slurm last had the job, and doubted when each node was last out of service or had tasks.
	listed  core.Time
	doubted map[string]core.Time
	// emptied has the nodes whose guards have said so.
	emptied map[string]bool
}

func newSightings(now core.Time) sightings {
	return sightings{listed: now, doubted: map[string]core.Time{}, emptied: map[string]bool{}}
}

// noteListed follows each scan.
func (p *piece) noteListed() {
	if !p.gone() {
		p.listed = p.hold.env.Now()
	}
}

// isOut reports whether Slurm lacks a node, or has it out of service.
func (v *view) isOut(name string) bool {
	n, known := v.places[name]
	return !known || v.Nodes[n].Out()
}

func (v *view) anyOut(list string) bool { return slices.ContainsFunc(namesIn(list), v.isOut) }

func namesIn(list string) []string {
	names, _ := hostlist.Expand(list) // A bad list names nothing.
	return names
}

// serveGuard takes the call of a guard that cannot hear its pilot. Like a pilot's, it is only its owner's word.
func (b *book) serveGuard(m *wire.PilotCall) *wire.PilotOrders {
	p := cmp.Or(b.pilots[m.Token], b.abandoned[m.Token])
	if p == nil {
		return &wire.PilotOrders{Kill: wire.Outcome_OUTCOME_KILLED_ALONE, Dismissed: true}
	}
	orders, j := &wire.PilotOrders{}, p.job()
	if p.abandoned || p.row.Ending != nil || p.row.Status.Ended != 0 {
		orders.Kill = wire.Outcome_OUTCOME_KILLED_ALONE
	}
	switch {
	case len(m.Guard) > longestName || len(p.emptied)+len(p.doubted) > 2*int(sizeOf(p.hold.row.Part)):
		// That bounds what a caller can make it keep.
	case !m.Swept:
		p.doubted[m.Guard] = b.env.Now()
	case p.row.Ending != nil || p.gone() || j != nil && j.State >= Completing:
		p.emptied[m.Guard], orders.Dismissed = true, true
	}
	return orders
}

// fence follows the end of a piece. One that is corrected keeps what has been learnt of its nodes.
func (p *piece) fence(first bool) {
	status, ending := p.row.Status, p.row.Ending
	if first {
		status.Unheard, status.Fence = status.Nodes, int64(core.Never)
	}
	// A list that cannot be read clears no node.
	if names, err := hostlist.Expand(ending.GetUnheard()); err == nil && (ending.GetEnded() != 0 || names != nil) {
		unswept := map[string]bool{}
		for _, name := range names {
			unswept[name] = true
		}
		p.hear(func(name string) bool { return !unswept[name] })
	}
	p.hear(p.isEmpty)
}

// hear strikes some nodes off the unheard, and brings the fence forward to what the others need.
func (p *piece) hear(isEmpty func(name string) bool) {
	status := p.row.Status
	unheard := slices.DeleteFunc(namesIn(status.Unheard), isEmpty)
	now, mayRun := int64(p.hold.env.Now()), slices.ContainsFunc(unheard, p.mayRunScript)
	fence := min(status.Fence, int64(p.surelyStopped(unheard)))
	switch {
	case status.Fence != 0 && (fence <= now || !mayRun) && p.owesLook():
		p.look.due, status.Fence = true, min(status.Fence, max(fence, now))
	case now < fence:
		status.Unheard, status.Fence = hostlist.Compress(unheard), fence
	case mayRun:
		status.Unheard, status.Fence = hostlist.Compress(unheard), 0
	default:
		status.Unheard, status.Fence = "", 0
	}
}

func (p *piece) isEmpty(name string) bool {
	h := p.hold
	if h.fresh() && h.view.isOut(name) {
		p.doubted[name] = h.env.Now()
	}
	return slices.Contains(p.row.Dead, name) || p.emptied[name] && !p.mayRunScript(name) ||
		h.fresh() && p.gone() && h.view.at >= max(p.listed, p.doubted[name]).Add(goneAfter)
}

// mayRunScript reports whether a node may be the first of a pilot that had go, and has neither told of its end nor exited.
func (p *piece) mayRunScript(name string) bool {
	j := p.job()
	return !p.abandoned && p.row.Ending == nil && !j.exited() && (j == nil || j.First == "" || j.First == name)
}

// surelyStopped returns when some nodes will run nothing of the piece, even if they are never heard again.
func (p *piece) surelyStopped(nodes []string) core.Time {
	h, status := p.hold, p.row.Status
	if len(nodes) == 0 {
		return 0
	} else if p.abandoned {
		return h.env.Now().Add(pilot.Patience + core.LeaseStep + tail) // The pilot gives its gate up, and then its guards' lease ends.
	}
	after := func(life time.Duration) core.Time { return h.start().Add(life + life/driftDivisor) }
	// No lease is more than a step beyond the last that the pilot has confirmed.
	leaseEnds := after(max(time.Duration(status.Lease), core.LeaseStep) + core.LeaseStep)
	// A guard waits for the node timeout after its pilot's last word.
	stopped := h.env.Now().Add(h.nodeTimeout())
	if slices.ContainsFunc(nodes, p.mayRunScript) {
		stopped = min(after(h.limit()+tailOf(h.row.Part)-tail), max(core.Time(status.Ended), p.heard).Add(pilot.FenceTime))
		if len(nodes) > 1 {
			stopped = stopped.Add(h.nodeTimeout())
		}
	}
	if fence := core.Time(p.row.Ending.GetFence()); fence != 0 {
		return min(fence, leaseEnds.Add(tail))
	}
	return min(stopped, leaseEnds).Add(tail)
}

// awaitWord follows a piece that has ended with some nodes unheard.
func (b *book) awaitWord(p *piece) {
	h, status := p.hold, p.row.Status
	unheard, fence := status.Unheard, status.Fence
	if !p.abandoned {
		if p.readReceipt(); p.row.Ending != nil && status.ScriptEnded == 0 {
			b.correct(p)
		}
		if b.reached(h, core.Time(status.Ended).Add(wordTime)) && status.Fence == 0 {
			status.Unheard = ""
		}
	}
	if p.hear(p.isEmpty); p.look.due && p.look.next != core.Never && b.reached(h, p.look.next) {
		b.lookInFolder(p)
	}
	b.reached(h, core.Time(status.Fence))
	if status.Unheard != unheard || status.Fence != fence {
		h.save()
	}
}

// correct takes the ending of a piece that had ended without one.
func (b *book) correct(p *piece) {
	status := p.row.Status
	status.Untold = false
	if status.Basis == wire.Basis_BASIS_SILENCE {
		status.Basis = wire.Basis_BASIS_UNSPECIFIED
	}
	if p.redeemed() {
		b.judge(p)
	}
	p.end(p.row.Ending.ScriptEnded)
}

// declareDead takes an admin's word that some nodes run nothing.
func (b *book) declareDead(list string) error {
	names := namesIn(list)
	if !b.fresh() {
		return connect.Errorf(connect.CodeUnavailable, "%s: %s", b.cluster.Name, b.obstacle())
	} else if i := slices.IndexFunc(names, func(name string) bool { return !b.view.isOut(name) }); i >= 0 {
		return connect.Errorf(connect.CodeFailedPrecondition, "Slurm has %s in service: set it down there first", names[i])
	}
	for _, p := range slices.Concat(inOrder(b.pilots), inOrder(b.abandoned)) {
		// Slurm may take a while to end the job on its other nodes, so the word is kept for a piece that has yet to end.
		if p.hold.row.Phase < going && p.row.StagedFrom == 0 && !p.abandoned {
			continue
		}
		for _, name := range namesIn(p.row.Status.Nodes) {
			if slices.Contains(names, name) && !slices.Contains(p.row.Dead, name) {
				p.row.Dead = append(p.row.Dead, name)
				p.hold.save()
				b.wake(p.hold)
			}
		}
	}
	return nil
}
