package planner

// A part's reach is how far off its workflow's joint start may be, and still give it its turn. The
// parent sets it. So that a flood cannot take the room of all who come after it, a reach counts
// only while such parts keep less than so many horizons of the cluster's work.
const (
	ownerAllowance   = 1
	clusterAllowance = 4
)

// An allowance adds up the node-seconds that parts with a reach hold, or keep for the parent to decide on.
type allowance struct {
	total   int64
	byOwner map[*Member]int64
}

// count follows a change to a part's state, hold or reach.
func (a *allowance) count(pt *part) {
	var work int64
	if pt.reach > 0 && (pt.hold != nil || pt.state.keepsStart()) {
		work = pt.fullCost()
	}
	if more := work - pt.allowed; more != 0 {
		pt.allowed, a.total = work, a.total+more
		a.byOwner[pt.Owner] += more
	}
}

// horizonWork is the node-seconds that the cluster can do in one horizon.
func (p *Planner) horizonWork() float64 {
	return p.policy.Horizon.Seconds() * float64(Total(p.capacity)) * p.cluster.MeanPortion()
}

// inReach reports whether a waiting part may be promised a start as far off as its reach, once some turns have been taken.
func (p *Planner) inReach(pt *part, now int64, turns []turn) bool {
	if pt.reach == 0 || pt.isLate() || pt.From > now+pt.reach || pt.NotBefore > now+max(pt.reach, int64(p.beginHorizon())) {
		return false
	}
	a, horizon := &p.parts.allowance, p.horizonWork()
	total, owners := a.total, a.byOwner[pt.Owner]
	for _, t := range turns {
		if t.part.reach > 0 && t.part.allowed == 0 && t.state.keepsStart() {
			if total += t.part.fullCost(); t.part.Owner == pt.Owner {
				owners += t.part.fullCost()
			}
		}
	}
	return float64(total) < clusterAllowance*horizon && float64(owners) < ownerAllowance*horizon
}

// nudgeIfDue follows a survey or an aim. No pass need go as deep as a part that is in reach, and none
// sees a turn that has come but for lower holds. Before its first survey, a part's joint start rests on
// estimates that are too rough to be worth a long pass.
func (p *Planner) nudgeIfDue(pt *part) {
	if pt.survey == 0 || pt.hold != nil || pt.state != watching {
		return
	}
	now := p.env.Now()
	near := pt.aimed && pt.slipsUntil == 0 && pt.From <= int64(now.Add(p.policy.Horizon))
	if near && pt.clout() > p.holds.floor && len(p.holds.placed) > 0 || p.inReach(pt, int64(now), nil) {
		p.offerTurn(pt)
		p.ReplanSoon()
	}
}
