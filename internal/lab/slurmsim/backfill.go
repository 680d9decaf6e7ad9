package slurmsim

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/bridge"
)

// firstBatch is the span of the first batch of running jobs whose ends backfill takes as one. Each next one is twice as long.
const firstBatch = 30 * time.Second

// A pass is one of backfill's. It plans the queue as it was at the start, in slices between which it lets others in.
type pass struct {
	*Cluster
	began core.Time
	left  []*job
	// slots is Slurm's table of the nodes that no plan has, over time. Records counts all that were ever in it.
	slots   []slot
	records int
	// running has the running jobs by their ends, and busy[i] the nodes of those from i on.
	running []use
	busy    []nodeSet
	// inService and completing are nodes, and depth counts the jobs that it has tried.
	inService, completing nodeSet
	depth                 int
}

// A slot lasts until the next one begins.
type slot struct {
	from core.Time
	free nodeSet
}

// A use is a job's nodes until its end.
type use struct {
	until core.Time
	nodes []int32
}

// backfill begins a pass, which first forgets the last one's plans.
func (c *Cluster) backfill() {
	c.startReserved()
	for _, j := range c.queue {
		j.Start, j.Nodes = 0, nil
	}
	everything := newNodeSet(c.Nodes)
	for n := range int32(c.Nodes) {
		everything.add(n)
	}
	c.pass = &pass{Cluster: c, began: c.now(), left: slices.Clone(c.queue), slots: []slot{{c.now(), everything}}, records: 1}
	c.pass.work()
}

// work plans jobs until it is time to yield. Unless bf_continue is set, a change to any job meanwhile ends the pass.
// A change to any reservation always does.
func (p *pass) work() {
	p.survey()
	var took time.Duration
	for ; len(p.left) > 0 && took < p.Conf.YieldInterval; p.left = p.left[1:] {
		j := p.left[0]
		if !p.mayStart(j) {
			continue
		}
		p.depth, took = p.depth+1, took+p.planTime()
		if !p.place(j) || p.depth == p.Conf.MaxJobTest {
			p.left = p.left[:1]
		}
	}
	p.lockedUntil = p.Clock.Now().Add(took)
	if len(p.left) == 0 {
		p.finish()
		return
	}
	before := p.changes
	p.Clock.After(took+p.Conf.YieldSleep, func() {
		switch {
		case p.pass != p:
		case !p.Up(), p.changes.reservations != before.reservations, p.changes.jobs != before.jobs && !p.Conf.Continue, p.now() >= p.began.Add(p.Conf.MaxTime):
			p.finish()
		default:
			p.work()
		}
	})
}

func (p *pass) finish() {
	p.pass, p.nextPass = nil, max(p.now(), floor(p.lockedUntil)).Add(p.Conf.Interval)
	if p.depth > 0 {
		p.Stats.Passes, p.Stats.Depth = p.Stats.Passes+1, p.Stats.Depth+p.depth
	}
}

// survey notes what is on the nodes now.
func (p *pass) survey() {
	p.running, p.inService, p.completing = p.running[:0], p.nodesInService(), newNodeSet(p.Nodes)
	for i := range p.jobs {
		if j := &p.jobs[i]; j.State == bridge.Running {
			p.running = append(p.running, use{j.End, j.Nodes})
		} else if j.State == bridge.Completing {
			p.completing.add(j.Nodes...)
		}
	}
	slices.SortStableFunc(p.running, func(a, b use) int { return cmp.Compare(a.until, b.until) })
	words := len(p.inService)
	all := make(nodeSet, words*(len(p.running)+1))
	p.busy = slices.Collect(slices.Chunk(all, words))
	for i, u := range slices.Backward(p.running) {
		copy(p.busy[i], p.busy[i+1])
		p.busy[i].add(u.nodes...)
	}
}

// place starts a job, or keeps room for it. It reports whether the table has room for more.
func (p *pass) place(j *job) bool {
	asked := j.Limit
	j.Limit = cmp.Or(j.minLimit, asked)
	defer func() { j.Limit = asked }()
	start, nodes := p.plan(j)
	switch {
	case nodes == nil:
	case start == p.now():
		j.Limit = p.longestLimit(nodes, j.Limit, asked)
		p.startQueued(j, nodes)
		p.survey()
	case start > p.began.Add(p.Conf.Window):
		j.Start = start
	default:
		if j.Start, j.Nodes = start, nodes; p.records >= p.Conf.NodeSpaceSize {
			return false
		}
		p.reserve(p.round(start), p.round(start.Add(j.Limit)), nodes)
	}
	return true
}

// longestLimit returns the limit of a job that starts now: as near to what it asked for as plans and reservations allow.
func (p *pass) longestLimit(nodes []int32, least, asked time.Duration) time.Duration {
	if least == asked {
		return asked
	}
	end := p.now().Add(asked)
	for _, s := range p.slots[p.slotAt(p.now())+1:] {
		if slices.ContainsFunc(nodes, func(n int32) bool { return !s.free.has(n) }) {
			end = min(end, s.from)
		}
	}
	for _, r := range p.reservations {
		if r.From > p.now() && slices.ContainsFunc(nodes, func(n int32) bool { return slices.Contains(r.Nodes, n) }) {
			end = min(end, r.From)
		}
	}
	return max(least, end.Sub(p.now()).Truncate(time.Minute))
}

func (p *pass) round(t core.Time) core.Time { return t - t%core.Time(p.Conf.Resolution) }

// plan finds a job's start behind the higher jobs' plans. Like Slurm, it heeds the reservations
// that stand in the way of the time that it tries, and then waits for running jobs with no
// thought for those. So a plan may run into a reservation, though no job starts into one.
func (p *pass) plan(j *job) (core.Time, []int32) {
	for try := p.now(); try != 0; {
		free, next := p.room(j, try)
		if free == nil {
			try = next
			continue
		}
		start := p.afterRunning(free, j.Size)
		nodes := p.choose(free, j.Size)
		if start = max(start, try); start == p.now() && slices.ContainsFunc(nodes, p.completing.has) {
			start, next = start.Add(time.Second), 0
		}
		switch {
		case next != 0 && start > next:
			try = next
		case start > try && start <= p.began.Add(p.Conf.Window) && p.meetsPlans(nodes, p.round(start), p.round(start.Add(j.Limit))):
			try = start
		default:
			return start, nodes
		}
	}
	return 0, nil
}

// room returns the nodes that no reservation or plan keeps from a job that starts at some time, and the next time
// at which there may be others, or zero. It returns no nodes if too few of them will be free before then.
func (p *pass) room(j *job, from core.Time) (free nodeSet, next core.Time) {
	until, unreserved := from.Add(j.Limit), slices.Clone(p.inService)
	unreserved.keep(j.usable)
	reservationEnds := core.Never
	if p.dropReserved(unreserved, from, until) {
		reservationEnds = p.nextReservationEnd(from)
	}
	free = slices.Clone(unreserved)
	var stillBusy nodeSet
	for i := p.slotAt(from); i < len(p.slots); i++ {
		if next == 0 && i+1 < len(p.slots) && gains(free, p.slots[i].free, unreserved, p.slots[i+1].free) {
			next = min(p.slots[i+1].from, reservationEnds)
			stillBusy = p.busy[sort.Search(len(p.running), func(k int) bool { return p.running[k].until > next })]
		}
		if p.slots[i].from > until {
			break
		}
		if free.keep(p.slots[i].free); stillBusy != nil && free.countWithout(stillBusy) < j.Size {
			return nil, next
		}
	}
	if next == 0 && reservationEnds != core.Never {
		next = reservationEnds
	}
	if free.count() < j.Size {
		return nil, next
	}
	return free, next
}

// gains reports whether the second two sets have a node in common that the first two lack.
func gains(a, b, c, d nodeSet) bool {
	for i := range a {
		if c[i]&d[i]&^(a[i]&b[i]) != 0 {
			return true
		}
	}
	return false
}

// nextReservationEnd is just after the first step of the resolution by which another has ended, or core.Never.
func (p *pass) nextReservationEnd(from core.Time) core.Time {
	end := p.began.Add(p.Conf.Window)
	for i := range p.reservations {
		if until := p.reservations[i].Until; until >= from {
			end = min(end, until)
		}
	}
	if end = p.round(end.Add(p.Conf.Resolution - time.Second)).Add(time.Second); end < p.began.Add(p.Conf.Window) {
		return end
	}
	return core.Never
}

// afterRunning returns when running jobs will have left enough of some nodes, and leaves only those in the set.
// Slurm looks only after each batch of ends, so a plan is coarser the further off it is: see bf_window_linear in its manual.
func (p *pass) afterRunning(free nodeSet, size int) core.Time {
	gone, anchor, batch := 0, core.Time(0), firstBatch
	for i, enough := 0, free.countWithout(p.busy[0]) >= size; i < len(p.running) && !enough; i++ {
		u := p.running[i]
		if !slices.ContainsFunc(u.nodes, free.has) {
			continue
		}
		gone, anchor = i+1, cmp.Or(anchor, (u.until-u.until%core.Time(firstBatch)).Add(firstBatch))
		if gone < len(p.running) && p.running[gone].until > anchor.Add(batch) {
			for p.running[gone].until > anchor.Add(batch) {
				batch *= 2
			}
			enough = free.countWithout(p.busy[gone]) >= size
		}
	}
	if free.drop(p.busy[gone]); gone == 0 {
		return p.now()
	}
	end := p.running[gone-1].until
	if end <= p.now() {
		return max(end.Add(p.Conf.OverTimeLimit+p.Conf.KillWait), p.now().Add(time.Second))
	}
	return end
}

func (p *pass) slotAt(t core.Time) int {
	return max(0, sort.Search(len(p.slots), func(i int) bool { return p.slots[i].from > t })-1)
}

func (p *pass) meetsPlans(nodes []int32, from, until core.Time) bool {
	for _, s := range p.slots[p.slotAt(from):] {
		if s.from >= until {
			break
		} else if slices.ContainsFunc(nodes, func(n int32) bool { return !s.free.has(n) }) {
			return true
		}
	}
	return false
}

func (p *pass) reserve(from, until core.Time, nodes []int32) {
	from = max(from, p.began)
	first := p.split(from)
	end := p.split(max(until, from.Add(p.Conf.Resolution)))
	for _, s := range p.slots[first:end] {
		s.free.remove(nodes...)
	}
	for i := max(1, first); i <= end && i < len(p.slots); i++ {
		if slices.Equal(p.slots[i-1].free, p.slots[i].free) {
			p.slots = slices.Delete(p.slots, i, i+1)
			break
		}
	}
}

// split has a slot begin at some time within the window, and returns its place.
func (p *pass) split(t core.Time) int {
	i := p.slotAt(t)
	if t >= p.began.Add(p.Conf.Window) {
		return len(p.slots)
	} else if p.slots[i].from == t {
		return i
	}
	p.slots, p.records = slices.Insert(p.slots, i+1, slot{t, slices.Clone(p.slots[i].free)}), p.records+1
	return i + 1
}
