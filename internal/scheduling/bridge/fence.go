package bridge

import (
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
	"tutti/internal/text/hostlist"
	"tutti/internal/text/units"
)

// A node that Slurm has given up may only be cut off. So a piece that ended with no word from it has a fence, and
// may yet be corrected. That lasts until Slurm has the node back, since it then ends what is left of the job there.

// wordTime is how long after its end a piece may be corrected.
const wordTime = units.Day

// anyOut reports whether Slurm lacks some node of a host list, or has it out of service.
func (v *view) anyOut(list string) bool {
	nodes, all := v.find(list)
	return !all || slices.ContainsFunc(nodes, func(n int32) bool { return v.Nodes[n].Down || v.Nodes[n].Drained })
}

// surelyStopped returns when a silent pilot's script has met its limit, its lease or its fence. No lease is
// more than a step beyond the last that the pilot has confirmed.
func (p *piece) surelyStopped() core.Time {
	h, status := p.hold, p.row.Status
	lease := max(time.Duration(status.Lease), core.LeaseStep) + core.LeaseStep
	frozen := max(core.Time(status.Ended), p.heard).Add(pilot.FenceTime)
	life := min(h.limit()+tailOf(h.row.Part)-tail, lease)
	return min(h.start().Add(life+life/driftDivisor), frozen).Add(tail)
}

// fence says that some nodes, if there are any, may run the piece until a time.
func (p *piece) fence(nodes string, until core.Time) {
	if nodes != "" {
		p.row.Status.Unheard, p.row.Status.Fence = nodes, int64(until)
		p.backBy = p.hold.env.Now().Add(callGap) // One scan may show the job's end, and not yet the node's.
	}
}

// awaitWord follows a piece that has ended with some nodes unheard.
func (b *book) awaitWord(p *piece) {
	h, status := p.hold, p.row.Status
	p.readReceipt()
	if p.row.Ending != nil && status.ScriptEnded == 0 {
		b.correct(p)
	}
	if b.fresh() && b.view.anyOut(status.Unheard) {
		p.backBy = b.env.Now().Add(goneAfter)
	}
	switch {
	case b.fresh() && b.view.at >= p.backBy, b.reached(h, core.Time(status.Ended).Add(wordTime)):
		status.Unheard, status.Fence = "", 0
		h.save()
	case status.Fence != 0 && b.reached(h, core.Time(status.Fence)):
		status.Fence = 0
		h.save()
	}
}

// correct takes the ending of a piece that had ended without one.
func (b *book) correct(p *piece) {
	status := p.row.Status
	status.Untold, status.Unheard, status.Fence = false, "", 0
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
	names, _ := hostlist.Expand(list) // A bad list names nothing.
	if !b.fresh() {
		return connect.Errorf(connect.CodeUnavailable, "%s: %s", b.cluster.Name, b.obstacle())
	} else if i := slices.IndexFunc(names, func(name string) bool { return !b.view.anyOut(name) }); i >= 0 {
		return connect.Errorf(connect.CodeFailedPrecondition, "Slurm has %s in service: set it down there first", names[i])
	}
	for _, p := range inOrder(b.pilots) {
		unheard, _ := hostlist.Expand(p.row.Status.Unheard) // It is empty, or a host list.
		if len(unheard) > 0 && !slices.ContainsFunc(unheard, func(name string) bool { return !slices.Contains(names, name) }) {
			p.row.Status.Unheard, p.row.Status.Fence = "", 0
			p.hold.save()
			b.wake(p.hold)
		}
	}
	return nil
}
