package bridge

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
	"tutti/internal/text/hostlist"
)

// A view is a scan, sorted out for planning. It is made off the loop, and never changes.
type view struct {
	*Scan
	// at is when the scan began.
	at core.Time
	// partitions has the bridge's own as "".
	partitions map[string]*partition
	places     map[string]int32
	// limits and qoses have those of each probe's payer.
	limits map[string][]Limit
	qoses  map[string]string
	// allowances has one for each class, or is nil if Slurm runs none of the admin's programs.
	allowances []allowance
	// everyNode has all the places, in order.
	everyNode []int32
	// occupancies has, for each node, the running jobs and reservations on it.
	occupancies [][]occupancy
	// occupied has the rows of neighbours whose occupancies are the same.
	occupied [][]int32
	// lingering has the nodes of the jobs that should have left them by now.
	lingering []int32
	// pauses and repeating are for boards.
	pauses    map[int32]time.Duration
	repeating []*Reservation
	// queue has the jobs that wait for nodes, in Slurm's order.
	queue []waiter
	// starts has those that backfill has given them, by id. Replanned is set if it has had a pass since the last view.
	starts    map[uint64]core.Time
	replanned bool
	// own and byID have the bridge's jobs. Jobs and reservations have the bridge's by label. Of two
	// jobs with one label, one that runs is kept, or else one that is not over.
	own          []*Job
	byID         map[JobID]*Job
	jobs         map[jobKey]*Job
	reservations map[string]*Reservation
}

// An occupancy is a running job's or a reservation's. The bridge's own have labels.
type occupancy struct {
	span
	label string
	// victim is the job, if an urgent part may preempt it.
	victim *Job
	// surely is until when it is sure to stay. The rest of its span may not come about.
	surely core.Time
}

// A waiter is a pending job, and where it is expected to run.
type waiter struct {
	*Job
	// task is its place among an array's.
	task  int
	start core.Time
	nodes []int32
	// unplanned is set if neither backfill nor the bridge has said where it will run.
	unplanned bool
	// after is when the task before it in its array is expected to start, or else when it could first fit. It may be core.Never.
	after core.Time
}

func newView(s *Scan, name string, at core.Time, learned learned) *view {
	v := &view{
		Scan: s, at: at, partitions: s.readPartitions(name), limits: map[string][]Limit{}, qoses: map[string]string{}, allowances: learned.allowances(s),
		places: make(map[string]int32, len(s.Nodes)), occupancies: make([][]occupancy, len(s.Nodes)),
		byID: map[JobID]*Job{}, jobs: map[jobKey]*Job{}, reservations: map[string]*Reservation{}, pauses: map[int32]time.Duration{},
	}
	for n, node := range s.Nodes {
		v.places[node.Name], v.everyNode = int32(n), append(v.everyNode, int32(n))
	}
	for i := range s.Reservations {
		r := &s.Reservations[i]
		v.occupy(r.Nodes, occupancy{span{r.From, r.Until}, r.Label, nil, r.Until})
		if r.Every != 0 {
			v.repeating = append(v.repeating, r)
		}
		if r.Label != "" {
			v.reservations[r.Label] = r
		} else if r.Pause != 0 {
			for _, n := range r.Nodes {
				v.pauses[n] = min(cmp.Or(v.pauses[n], r.Pause), r.Pause)
			}
		}
	}
	for i := range s.Jobs {
		v.addJob(&s.Jobs[i])
	}
	for first, n := 0, 1; first < len(s.Nodes); n++ {
		if n == len(s.Nodes) || !slices.Equal(v.occupancies[first], v.occupancies[n]) {
			v.occupied, first = append(v.occupied, v.everyNode[first:n]), n
		}
	}
	slices.SortFunc(v.queue, func(a, b waiter) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(a.ID, b.ID), cmp.Compare(a.task, b.task))
	})
	v.completePlan()
	return v
}

func (v *view) occupy(nodes []int32, c occupancy) {
	for _, n := range nodes {
		v.occupancies[n] = append(v.occupancies[n], c)
	}
}

func (v *view) addJob(j *Job) {
	if j.Label != "" {
		v.own, v.byID[JobID{j.ID, j.User, j.Submitted}] = append(v.own, j), j
		if j.State < Running {
			v.qoses[payerOf(j.key())] = j.QOS
		}
		if j.Limits != nil {
			v.limits[payerOf(j.key())] = j.Limits
		}
		if other := v.jobs[j.key()]; other == nil || other.State == Over && j.State != Over || j.State == Running {
			v.jobs[j.key()] = j
		}
	}
	switch {
	case j.State == Running && j.Label == "" && j.Preemptible != 0:
		v.occupy(j.Nodes, occupancy{span{0, j.End}, "", j, j.staysUntil()})
	case j.State == Running:
		v.occupy(j.Nodes, occupancy{span{0, j.End}, j.Label, nil, j.staysUntil()})
	case j.State == Completing && j.End.Add(v.longestLead()) < v.at:
		// It is stuck, and may be for any time.
		v.occupy(j.Nodes, occupancy{span{0, core.Never}, j.Label, nil, core.Never})
	case j.State == Completing:
		for _, n := range j.Nodes {
			if v.at >= j.End.Add(v.leavingTime(n)) {
				v.lingering = append(v.lingering, n)
			}
		}
	case j.State == Queued && j.Label == "":
		for task := range min(j.Count, 2*maxGuesses+2) {
			w := waiter{Job: j, task: task}
			if task == 0 {
				w.start, w.nodes = j.Start, j.Nodes
			}
			v.queue = append(v.queue, w)
		}
	}
}

// staysUntil returns the end of a running job, less what is only allowed for. A pilot keeps to its own
// reservation whatever Slurm shows, and a suspended job may be resumed at once.
func (j *Job) staysUntil() core.Time {
	if j.Label != "" {
		return 0
	} else if j.Suspended {
		return j.End.Add(-j.Limit)
	}
	return j.End
}

// completePlan says where each job is expected, as far as it can. Backfill's plan is up to a
// cycle old, so the first jobs may be due much sooner and the last may have no plan. It also
// plans jobs into any reservation that is further off than they are long.
func (v *view) completePlan() {
	b, guesses, known := v.board(v.at, nil), 0, bounds(nil)
	for i := range v.queue {
		w := &v.queue[i]
		if i > 0 && v.queue[i-1].Job == w.Job {
			w.after = v.queue[i-1].earliest()
		}
		sound := w.nodes != nil && guesses < 2*maxGuesses && b.free(w.nodes, w.expected(b.now))
		switch {
		case i < maxGuesses || !sound && guesses < 2*maxGuesses:
			guesses++
			needs, b := v.needsOf(w.Job), b.within(w.Usable)
			if start := b.earliestFrom(needs, w.notBefore(), w.Limit); start == core.Never {
				w.start, w.nodes = 0, nil
			} else if !sound || !w.Named && start.Add(v.Cycle) < w.start {
				w.start, w.nodes = start, slices.Concat(b.choose(needs, w.from(start))...)
			}
		case w.nodes == nil:
			if w.unplanned = true; w.earliest() == 0 {
				w.after = known.of(w.Job, v, b)
			}
		}
		// The board is only for guesses.
		if guesses < 2*maxGuesses {
			b.take(w.nodes, w.expected(b.now))
		}
	}
}

// earliest is when a waiter of a completed plan may start.
func (w *waiter) earliest() core.Time {
	switch {
	case w.unplanned:
		// Backfill gives a start with no nodes to a job beyond its window, and an array's tasks follow its first.
		return max(w.Start, w.after)
	case w.nodes == nil:
		return core.Never
	}
	return w.start
}

// notBefore is backfill's start for a job that may be waiting for a licence, or for nodes which the bridge does not see or cannot name.
func (j *Job) notBefore() core.Time {
	if !j.LacksLicence && (!j.Beyond && !j.Totals || len(j.Nodes) >= j.Size) {
		return 0
	}
	return j.Start
}

// expected is when a waiter is expected on its nodes.
func (w *waiter) expected(now core.Time) span { return w.from(max(w.start, now)) }

func (j *Job) from(start core.Time) span { return span{start, start.Add(j.Limit)} }

// needsOf guesses that a job needs nodes like those that backfill has planned it on, or else of any kind.
// They are for a board within its usable nodes.
func (v *view) needsOf(j *Job) []plan.Need {
	if j.Totals && j.Nodes != nil {
		return v.needsLike(j.Nodes)
	}
	need, like := plan.Need{Nodes: int32(j.Size)}, j.Nodes
	if j.Usable != nil {
		need.Nodes = min(need.Nodes, int32(len(j.Usable)))
	}
	for class := range v.Classes {
		if like == nil || slices.ContainsFunc(like, func(n int32) bool { return v.Nodes[n].Class == class }) {
			need.Classes = append(need.Classes, int32(class))
		}
	}
	return v.splitBy(j.Counted, need)
}

// pencil puts a pending job on a board, both where it is expected and where backfill has it,
// since only Slurm knows all that it needs. It may start late, behind a job that overruns, and
// would then have to wait out a reservation that followed it closely.
func (v *view) pencil(b *board, w waiter) {
	late := func(s span) span { return span{s.from, s.until.Add(v.Overrun)} }
	b.take(w.nodes, late(w.expected(b.now)))
	if w.start != w.Start || !slices.Equal(w.nodes, w.Nodes) {
		b.take(w.Nodes, late(w.from(max(w.Start, b.now))))
	}
}

// blocked returns, for each node, from when some waiters that have no plan may want it, or nil if all have plans.
func (v *view) blocked(waiters []waiter) []core.Time {
	// Many jobs ask alike, so each set of usable nodes is walked once, with a time for each class.
	var sets [][]int32
	times := map[*int32][]core.Time{}
	for _, w := range waiters {
		set := w.Usable
		if set == nil {
			set = v.everyNode
		}
		if !w.unplanned || len(set) == 0 {
			continue
		}
		if times[&set[0]] == nil {
			sets, times[&set[0]] = append(sets, set), slices.Repeat([]core.Time{core.Never}, len(v.Classes))
		}
		byClass := times[&set[0]]
		for _, need := range v.needsOf(w.Job) {
			for _, class := range need.Classes {
				byClass[class] = min(byClass[class], w.earliest())
			}
		}
	}
	if sets == nil {
		return nil
	}
	from := slices.Repeat([]core.Time{core.Never}, len(v.Nodes))
	for _, set := range sets {
		byClass := times[&set[0]]
		for _, n := range set {
			from[n] = min(from[n], byClass[v.Nodes[n].Class])
		}
	}
	return from
}

// labelPrefix begins the labels of all that a workflow has in Slurm.
func labelPrefix(job uint64) string { return strconv.FormatUint(job, 10) + "-" }

// board returns one with the occupancies, as far as they are in the way of a part, which may be nil.
func (v *view) board(now core.Time, spec *wire.Part) *board {
	b := newBoard(v.Scan, now)
	b.pauses, b.repeating = v.pauses, v.repeating
	own := labelPrefix(spec.GetJob())
	for _, row := range v.occupied {
		for _, c := range v.occupancies[row[0]] {
			if !strings.HasPrefix(c.label, own) {
				b.take(row, c.against(spec))
			}
		}
	}
	return b
}

// find returns the nodes of some host lists, and whether the partition still has them all.
func (v *view) find(lists ...string) (nodes []int32, all bool) {
	all = true
	for _, list := range lists {
		names, _ := hostlist.Expand(list) // The bridge wrote it.
		for _, name := range names {
			if n, ok := v.places[name]; ok {
				nodes = append(nodes, n)
			} else {
				all = false
			}
		}
	}
	return nodes, all
}

func (v *view) names(nodes []int32) string {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = v.Nodes[n].Name
	}
	return hostlist.Compress(names)
}

// higher returns the waiters that outrank a job which came at some time. The probe shows
// the priority of such a job at no age. Without it, all of them may.
func (v *view) higher(submitted core.Time, probe *Job) (higher []waiter) {
	count, least := len(v.queue), int64(math.MinInt64)
	switch {
	case v.ByArrival:
		// An admin may have moved any job up or down, so both its place and its arrival count.
		count = 0
		for _, w := range v.queue {
			if w.Submitted <= submitted {
				count++
			}
		}
	case probe != nil:
		// The others' ages may have been added up a while ago. An older job is given the benefit of that doubt.
		priority := probe.Priority + v.ageBonus(v.at.Sub(submitted))
		least = probe.Priority + v.ageBonus(v.at.Sub(submitted)-v.AgePeriod)
		count = sort.Search(len(v.queue), func(i int) bool { return v.queue[i].Priority <= priority })
	}
	higher = v.queue[:count:count]
	for _, w := range v.queue[count:] {
		if w.Priority < least {
			break
		} else if w.Submitted <= submitted {
			higher = append(higher, w)
		}
	}
	return higher
}

func (v *view) ageBonus(age time.Duration) int64 {
	if v.MaxAge <= 0 {
		return 0
	}
	return int64(float64(v.AgeWeight) * min(1, max(0, float64(age)/float64(v.MaxAge))))
}

// length is how long a part's reservation lasts. Its pilot may start as late as T,
// and Slurm starts no job whose limit reaches into the next reservation.
func (v *view) length(spec *wire.Part) time.Duration {
	return v.lead(spec) + wholeMinutes(time.Duration(spec.Limit)) + tailOf(spec) + driftOf(spec)
}

// spanFor returns that of a part's reservation for a start.
func (v *view) spanFor(spec *wire.Part, start core.Time) span {
	from := start.Add(-v.lead(spec))
	return span{floor(from), ceil(from.Add(v.length(spec)))}
}
