package child

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/leads"
	"tutti/internal/scheduling/planner"
)

// The preparer keeps berths filled, for ordinary jobs and holds alike. It has the first pick of nodes that come
// free. It also counts in the plan all the nodes that have no run and are not free: those of berths, and those that are tidying.
type preparer struct {
	*Child
	open map[uint64]*preparation
	// scouts has, by class, the id of the latest.
	scouts map[int32]uint64
	// stirred lists those that are due for a review, and short those that lack nodes.
	stirred, short []*preparation
	tidying        []planner.Span
	// overdue counts by class the nodes that are tidying, and that the plan has no time for. It is replaced, and never changed.
	overdue []int32
	// waiting has, by job, those of them that an urgent job may have. Their spans are apart.
	waiting      map[uint64]*waitingVictim
	waitingSpans []planner.Span
	tidyTimer    timers.Timer
	tidyDue      bool
	// heardAll is set once the agents have had time to tell this leader of their programs.
	heardAll bool
}

// A preparation is one piece's nodes, from when they are named until it has started.
type preparation struct {
	id    uint64
	run   fleet.RunID
	berth *fleet.Berth
	piece *tuttiv1.Piece
	// want falls to zero once its run has taken its nodes.
	want, spares int32
	// counted is how many nodes it counts for under its owner's caps, which bound it unless it is uncapped.
	counted  int32
	uncapped bool
	// promised is set for a hold's, and borrows for a job's that may have reservations' idle nodes.
	promised, borrows bool
	// It is to start by start, and the plan has given it its nodes until until.
	start, until core.Time
	owner        *planner.Member
	cost         int64
	// Its stage-in has been charged until chargedUntil, and for stageSpent of stageLimit by all leaders together.
	chargedUntil           core.Time
	stageSpent, stageLimit time.Duration
	// chargedBefore is until when an earlier leader charged it, or zero. Charging is set once this one has seen it run.
	chargedBefore core.Time
	charging      bool
	// inherited is set if an earlier leader began it. Only the command's own time is then charged, and not its wait for the start.
	inherited bool
	// preemptible is set for an ordinary job that is, until it has been chosen as a victim.
	preemptible bool
	// reviewed is told of each new census.
	reviewed func()
	// charged is told of the node-seconds of its stage-in, a few at a time.
	charged func(more float64)

	census fleet.Census
	// standsIn is set if a start just now would take a spare of another class, in place of a node that is still in its prolog.
	standsIn bool
	// home marks the classes that it began with.
	home           []bool
	spans          []planner.Span
	timer, telling timers.Timer
	// restUntil spaces out the reviews of a wide one.
	restUntil          core.Time
	isStirred, isShort bool
}

// restPerNode is about ten times what a review costs.
const restPerNode = time.Microsecond

// begin opens a preparation's berth, with some free nodes or, under a new leader, with none.
func (r *preparer) begin(p *preparation, task *wire.Task, take []int32) {
	p.home, p.berth = make([]bool, len(r.cluster.Classes)), r.fleet.OpenBerth(p.id, p.run, task, func() { r.stir(p) })
	if r.open[p.id] = p; p.want > 0 {
		p.stageLimit, p.inherited = time.Duration(task.PrepareLimit), take == nil
		p.cost = fairshare.Cost(float64(p.want)*r.cluster.Portion(p.piece), time.Duration(task.Limit))
		p.owner.AddRunning(p.cost)
	}
	if take != nil {
		r.fleet.Enlist(p.berth, take, task.Exclude)
	}
	r.count(p)
	r.stir(p)
	if p.want > 0 && len(r.cluster.Classes) > 1 {
		r.after(&timers.Timer{}, 0, func() { r.scout(p, task) }) // The rest of this pass's starts go first.
	}
}

// handOver follows the run's taking its nodes. The rest are its spares.
func (r *preparer) handOver(p *preparation) {
	p.owner.AddRunning(-p.cost)
	p.want, p.spares, p.cost = 0, 0, 0
	r.count(p)
}

// end does nothing for one that has ended.
func (r *preparer) end(p *preparation) {
	if r.open[p.id] != p {
		return
	}
	delete(r.open, p.id)
	r.charge(p)
	p.owner.AddRunning(-p.cost)
	r.countNodes(p, 0)
	r.planner.KeepStandIns(p.id, planner.Span{})
	r.fleet.CloseBerth(p.berth)
	r.timers.Stop(&p.timer)
	r.timers.Stop(&p.telling)
	r.occupancy.setAside(&p.spans, nil, p.borrows)
	if p.preemptible {
		r.planner.VictimsChanged()
	}
	r.times.revise(false)
}

func (r *preparer) countNodes(p *preparation, nodes int32) {
	if nodes != p.counted {
		r.planner.CountNodes(p.owner, nodes-p.counted)
		p.counted = nodes
	}
}

func (r *preparer) stir(p *preparation) {
	if !p.isStirred {
		p.isStirred, r.stirred = true, append(r.stirred, p)
	}
}

// ready reports whether the run could start now.
func (p *preparation) ready() bool { return p.census.Ready >= p.want }

// reserve is how many spares it still wants once prologs have begun to end, for launches that fail.
func (p *preparation) reserve() int32 { return (p.spares + 1) / 3 }

// safe reports whether nothing would be gained by waiting.
func (p *preparation) safe() bool {
	return p.ready() && (p.census.Passed >= p.want+p.reserve() && !p.standsIn || p.census.Pending == 0)
}

// lacks returns how many more nodes it should name.
func (p *preparation) lacks() int32 {
	spares := p.spares
	if p.census.Passed > 0 {
		spares = p.reserve()
	}
	return p.want + spares - p.hopeful()
}

// named counts the nodes that it has.
func (p *preparation) named() int32 { return p.census.Passed + p.census.Pending + p.census.Overdue }

// hopeful counts those that need no replacement. A prolog that is slow everywhere is the job's, and would be as slow on
// other nodes. So only a few of the overdue are replaced, and one more for each that has passed.
func (p *preparation) hopeful() int32 {
	return p.named() - min(p.census.Overdue, planner.SparesFor(p.want)+p.census.Passed)
}

// onlyHome marks the class that it began with, if that is just one.
func (p *preparation) onlyHome() []bool {
	if first := slices.Index(p.home, true); slices.Contains(p.home[first+1:], true) {
		return make([]bool, len(p.home))
	}
	return p.home
}

// longestProlog is the most that one of a piece's is expected to take, or zero if it has none.
func (r *preparer) longestProlog(piece *tuttiv1.Piece) (longest time.Duration) {
	for _, class := range r.cluster.Matching(piece) {
		longest = max(longest, time.Duration(r.times.kind(int(class)).Lead)/prologsInLead)
	}
	return longest
}

// longestTail is the time that the plan allows for a piece's epilogs.
func (r *preparer) longestTail(piece *tuttiv1.Piece) (longest time.Duration) {
	for _, class := range r.cluster.Matching(piece) {
		longest = max(longest, time.Duration(r.times.kind(int(class)).Tail))
	}
	return longest
}

// patience is how long a piece's prologs are counted on.
func (r *preparer) patience(piece *tuttiv1.Piece) time.Duration {
	return max(r.longestProlog(piece), time.Second)
}

// chargeEvery bounds how much of a stage-in a leader that dies has left for the next to charge.
const chargeEvery = time.Minute

// beginCharge has the beginning of a stage-in saved, or makes up for what an earlier leader had yet to charge.
func (r *preparer) beginCharge(p *preparation) {
	if p.charging || p.want == 0 || p.census.Staging < p.want {
		return
	}
	if p.charging = true; p.chargedBefore == 0 {
		p.charged(0)
		return
	}
	if p.ready() || p.berth.Trouble != "" {
		r.chargeFor(p, min(p.berth.StagedAt.Sub(p.chargedBefore), chargeEvery+fleet.LongestUnheardStageIn))
		return
	}
	p.chargedUntil = p.chargedUntil.Add(-min(r.env.Now().Sub(p.chargedBefore), chargeEvery))
	r.charge(p)
}

// charge counts a stage-in against its owner, from when it begins until the start, and for at most its limit.
func (r *preparer) charge(p *preparation) {
	now := r.env.Now()
	if !p.inherited || !p.ready() {
		r.chargeFor(p, now.Sub(p.chargedUntil))
	}
	p.chargedUntil = now
}

func (r *preparer) chargeFor(p *preparation, took time.Duration) {
	if took = min(took, p.stageLimit-p.stageSpent); took > 0 && p.census.Staging > 0 {
		p.stageSpent += took
		if p.chargedBefore != 0 {
			p.chargedBefore = p.chargedBefore.Add(took)
		}
		used := float64(p.census.Staging) * r.cluster.Portion(p.piece) * took.Seconds()
		p.charged(used)
		r.occupancy.spend(p.owner, used)
	}
}

// count takes a census, and brings the plan up to date with it.
func (r *preparer) count(p *preparation) {
	now, had := r.env.Now(), p.named()
	// One that is late keeps its nodes all the same.
	until, spareUntil := p.until, p.start.Add(core.StartWindow)
	if until <= now {
		until = now.Add(r.patience(p.piece))
	}
	if spareUntil <= now {
		spareUntil = now.Add(core.StartWindow)
	}
	sparesBack := spareUntil.Add(r.longestTail(p.piece))
	if sparesBack == until || r.times.waits(p.piece) {
		sparesBack = until - 1 // Two spans that are alike would count as one.
	}
	r.charge(p)
	usable := func(lot int) bool { return r.planner.Open(lot, int64(until)) }
	p.census = r.fleet.Review(p.berth, p.want, r.patience(p.piece), usable)
	if lacks := p.want - p.hopeful(); lacks > 0 && r.fleet.Rejoin(p.berth, lacks, p.piece) {
		p.census = r.fleet.Review(p.berth, p.want, r.patience(p.piece), usable)
	}
	if p.preemptible {
		r.planner.VictimsChanged()
	}
	r.beginCharge(p)
	if had == 0 || !r.fleet.Settled() {
		for class, n := range r.lots.ByClass(p.census.Own) {
			p.home[class] = p.home[class] || n > 0
		}
	}
	long, brief := r.likelyNodes(p)
	p.standsIn = !slices.Equal(long, p.census.Own)
	unlike, alike := make([]int32, len(brief)), p.onlyHome()
	for lot, n := range brief {
		if p.want > 0 && !alike[r.calendar.marks[lot].class] {
			unlike[lot] = n
		}
	}
	r.planner.KeepStandIns(p.id, planner.Span{Job: p.run.Job, From: int64(sparesBack), Until: int64(until), Take: unlike})
	r.occupancy.setAside(&p.spans, []planner.Span{{Job: p.run.Job, Until: int64(until), Take: long}, {Job: p.run.Job, Until: int64(sparesBack), Take: brief}}, p.borrows)
	r.countNodes(p, max(p.want, p.named()))
	next := min(p.census.Next, spareUntil, until)
	if now < p.start {
		next = min(next, p.start)
	}
	if p.census.Staging > 0 && p.stageSpent < p.stageLimit {
		next = min(next, now.Add(chargeEvery))
	}
	r.timers.Set(&p.timer, next, func() { r.stir(p) })
	p.restUntil = now.Add(time.Duration(max(0, p.want-1000)) * restPerNode)
	if p.lacks() > 0 && !p.isShort {
		p.isShort, r.short = true, append(r.short, p)
	}
}

// likelyNodes divides a preparation's into those that a hold should come to run on, and the rest. A spare of
// another class may pass its prolog first, and yet be no more than a spare.
func (r *preparer) likelyNodes(p *preparation) (own, spare []int32) {
	own, spare = slices.Clone(p.census.Own), slices.Clone(p.census.Spare)
	atHome := func(lot int) bool { return p.home[r.calendar.marks[lot].class] }
	for other := range own {
		for lot := 0; p.promised && own[other] > 0 && !atHome(other) && lot < len(own); lot++ {
			if n := min(own[other], spare[lot]); atHome(lot) {
				own[other], spare[other], own[lot], spare[lot] = own[other]-n, spare[other]+n, own[lot]+n, spare[lot]-n
			}
		}
	}
	return own, spare
}

// catchUp brings the plan up to date with the fleet. It starts nothing.
func (r *preparer) catchUp() {
	now, resting := r.env.Now(), []*preparation(nil)
	for i := 0; i < len(r.stirred); i++ { //nolint:intrange // A review may add more.
		p := r.stirred[i]
		switch p.isStirred = false; {
		case r.open[p.id] != p:
		case now < p.restUntil:
			p.isStirred, resting = true, append(resting, p)
			r.timers.Set(&p.timer, p.restUntil, func() {})
		default:
			r.count(p)
			r.after(&p.telling, 0, p.reviewed)
		}
	}
	r.stirred = resting
	if !r.heardAll && r.fleet.Settled() {
		r.heardAll = true
		r.times.ProgramsChanged()
	}
	r.fleet.DismissLoose()
	if r.fleet.TidyingChanged() || r.tidyDue {
		r.countTidying()
	}
}

// behind reports whether a batch has left more for catchUp to do.
func (r *preparer) behind() bool {
	return r.fleet.TidyingChanged() || slices.ContainsFunc(r.stirred, func(p *preparation) bool { return p.restUntil <= r.env.Now() })
}

// fill gives free nodes to the berths that lack them. Those that could not start without go before those that want spares.
func (r *preparer) fill() {
	r.short = slices.DeleteFunc(r.short, func(p *preparation) bool {
		p.isShort = r.open[p.id] == p && p.lacks() > 0
		return !p.isShort
	})
	for _, forSpares := range []bool{false, true} {
		for _, p := range r.short {
			if !r.fleet.Settled() || slices.Max(r.fleet.Free()) == 0 {
				return
			}
			lacks, home := p.want-p.hopeful(), p.home
			if forSpares {
				lacks, home = p.lacks(), p.onlyHome()
			}
			if p.want > 0 && r.fleet.Culprit(p.berth, p.piece, p.want) != "" {
				r.stir(p) // Its review holds it.
			}
			if owed := max(0, p.want-p.named()); lacks > owed && !p.uncapped {
				lacks = owed + r.planner.RoomUnderCaps(p.owner, lacks-owed)
			}
			if lacks <= 0 || p.isStirred {
				continue
			}
			exclude := p.piece.Exclude
			if forSpares {
				exclude = r.fleet.UnfitForSpares(p.berth)
			}
			undo := r.planner.AsTenant(p.run.Job)
			take := r.planner.TakeBeside(p.piece, lacks, r.fleet.FreeBut(exclude), home, int64(r.backBy(p)), int64(p.until))
			undo()
			if planner.Total(take) > 0 {
				p.isStirred = true // It is counted here and now.
				r.fleet.Enlist(p.berth, take, exclude)
				r.count(p)
				p.isStirred = false
			}
		}
	}
}

// backBy returns when a node that joins a preparation now is free again, unless a hold runs on it. An ordinary job has
// no promise to keep, so it counts on running there. A node whose epilog must wait is not free before then either.
func (r *preparer) backBy(p *preparation) core.Time {
	prolog := r.longestProlog(p.piece)
	if p.census.Overdue > 0 && p.census.Passed == 0 {
		prolog = max(prolog, r.cluster.Prolog.Limit)
	}
	back := max(p.start.Add(core.StartWindow), r.env.Now().Add(prolog)).Add(r.longestTail(p.piece))
	if !p.promised || r.times.waits(p.piece) {
		return max(back, p.until)
	}
	return back
}

// countTidying expects each node back when its programs should have ended. One that is later is left out, like one that has failed.
func (r *preparer) countTidying() {
	now, next, byEnd := r.env.Now(), core.Never, map[core.Time][]int32{}
	tidying := r.fleet.Tidying()
	planned, preemptible := r.plannedEnds(tidying)
	victims := map[uint64]*waitingVictim{}
	r.overdue = make([]int32, len(r.cluster.Classes))
	for _, n := range tidying {
		if h, end := preemptible[n.Awaits], planned[n.Awaits]; h != nil && !n.InProlog && end > now {
			if victims[n.Awaits] == nil {
				victims[n.Awaits] = &waitingVictim{h, planner.Span{Job: n.Awaits, Until: int64(end), Take: make([]int32, r.calendar.count())}}
			}
			victims[n.Awaits].span.Take[n.Lot]++
			next = min(next, end)
			continue
		}
		kind := r.times.kind(n.Class)
		takes := time.Duration(kind.Tail) + core.ArmAhead
		if n.InProlog {
			takes += max(time.Duration(kind.Lead)/prologsInLead, leads.Longest(kind.Prolog))
		}
		if end := max(planned[n.Awaits], core.Time(time.Duration(n.Since.Add(takes)).Truncate(time.Second))); end > now {
			if byEnd[end] == nil {
				byEnd[end] = make([]int32, r.calendar.count())
			}
			byEnd[end][n.Lot]++
			next = min(next, end)
		} else {
			r.overdue[n.Class]++
		}
	}
	var spans []planner.Span
	for _, end := range slices.Sorted(maps.Keys(byEnd)) {
		spans = append(spans, planner.Span{Until: int64(end), Take: byEnd[end]})
	}
	r.occupancy.setAside(&r.tidying, spans, false)
	r.countWaiting(victims)
	if r.tidyDue = false; next != core.Never {
		r.timers.Set(&r.tidyTimer, next, func() { r.tidyDue = true })
	}
}

func (r *preparer) inOrder() []*preparation {
	return slices.SortedFunc(maps.Values(r.open), func(a, b *preparation) int { return cmp.Compare(a.id, b.id) })
}

// recount follows the occupancy's.
func (r *preparer) recount() {
	r.tidying, r.waiting, r.waitingSpans, r.tidyDue = nil, nil, nil, true
	for _, p := range r.inOrder() {
		p.spans = nil
		r.count(p)
		r.stir(p)
	}
}

// spans lists what it has in the plan.
func (r *preparer) spans() (spans []planner.Span) {
	add := func(more []planner.Span) {
		for _, s := range more {
			spans = append(spans, planner.Span{Job: s.Job, From: int64(r.env.Now()), Until: s.Until, Take: slices.Clone(s.Take)})
		}
	}
	for _, p := range r.inOrder() {
		add(p.spans)
	}
	add(r.tidying)
	add(r.waitingSpans)
	return spans
}

// setAside replaces some spans of nodes that are busy with no run. Those of a borrower count as its run would.
func (y *occupancy) setAside(had *[]planner.Span, spans []planner.Span, borrowed bool) {
	spans = slices.DeleteFunc(spans, func(s planner.Span) bool { return planner.Total(s.Take) == 0 })
	change := func(these, others []planner.Span, sign int32, apply func([]int32, int64)) {
		for _, s := range these {
			if !slices.ContainsFunc(others, func(o planner.Span) bool { return o.Until == s.Until && slices.Equal(o.Take, s.Take) }) {
				if apply(s.Take, s.Until); borrowed {
					y.planner.CountPreemptible(s.Take, s.Until, sign)
				}
				y.count(&occupant{take: s.Take, until: core.Time(s.Until)}, sign)
			}
		}
	}
	change(*had, spans, -1, y.planner.Vacate)
	change(spans, *had, 1, y.planner.Occupy)
	*had = spans
}
