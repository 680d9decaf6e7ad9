package record

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"sync"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

// A Builder turns what clients and witnesses saw into a record. Its methods may
// be called from any goroutine and in any order, except that Finish comes last.
// All times are on the true clock.
type Builder struct {
	site *site.Site

	mu       sync.Mutex
	jobs     map[string]*job
	numbered map[uint64]*job
	// submitted holds the jobs in the order in which they were answered.
	submitted []*job
	// nameless holds the final states that came with only a number, as those of expired jobs do.
	nameless []*tuttiv1.Summary
	// changes holds the cancels and updates.
	changes   []observation
	upkeep    []upkeep
	reserves  []observation
	queries   []observation
	faults    []fault
	prologs   []prologLine
	kills     map[core.Peer][]core.Time
	witnesses []*wire.Witness
	processes []*Process
	restarts  []restart
}

type fault struct {
	line        *trace.Line
	from, until core.Time
	struck      []core.Addr
}

// NewBuilder returns an empty builder.
func NewBuilder(s *site.Site) *Builder {
	return &Builder{site: s, jobs: map[string]*job{}, numbered: map[uint64]*job{}, kills: map[core.Peer][]core.Time{}}
}

// Witness keeps w, whose time, group and agent are set. It must not change afterwards.
func (b *Builder) Witness(w *wire.Witness) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.witnesses = append(b.witnesses, w)
}

// Fault notes that a fault or node failure line was in force over [from, until), and
// which processes it struck. Until may be Never.
func (b *Builder) Fault(line *trace.Line, from, until core.Time, struck ...core.Addr) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.faults = append(b.faults, fault{line, from, until, struck})
}

// AgentKilled notes that an agent died, and its simulated nodes with it.
func (b *Builder) AgentKilled(agent core.Peer, at core.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.kills[agent] = append(b.kills[agent], at)
}

// Finish returns the record of a run whose trace had the given zero and stopped
// at stop. Witnesses after closed are left out: they saw the site shut down.
func (b *Builder) Finish(zero, stop, closed core.Time) *Record {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.nameExpired()
	f := &finisher{Builder: b, zero: zero, closed: closed}
	r := &Record{Site: f.describeSite(), Stop: &Stop{At: f.seconds(stop), Closed: f.seconds(closed)}}
	f.addClients(r)
	f.addUpkeep(r)
	f.addReserves(r)
	f.addWitnesses(r)
	f.addProcesses(r)
	return r
}

// Complete adds the builder's witnesses and faults to a record that holds only
// what its clients saw, as when the site ran on other machines.
func (b *Builder) Complete(r *Record) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range r.Submits {
		b.name(&job{observation: observation{line: &trace.Line{ID: s.ID}}}, s.Job)
	}
	zero := core.Time(r.Site.Zero)
	f := &finisher{Builder: b, zero: zero, closed: zero.Add(core.DurationOf(r.Stop.Closed))}
	f.addWitnesses(r)
}

func (f *finisher) addWitnesses(r *Record) {
	// The order of arrival breaks ties, and is repeatable in a simulation.
	slices.SortStableFunc(f.witnesses, func(x, y *wire.Witness) int { return cmp.Compare(x.At, y.At) })
	seen := f.witnesses
	for len(seen) > 0 && core.Time(seen[len(seen)-1].At) > f.closed {
		seen = seen[:len(seen)-1]
	}
	r.Promises, r.Passes, r.Halts = f.promises(seen), f.passes(seen), f.halts(seen)
	r.Expiries = f.expiries(seen)
	shares := f.shares(seen)
	r.Holds = f.holds(seen, shares)
	f.addChores(r, seen)
	r.Runs, r.Misfires = f.runs(shares, r), f.misfires(seen)
	traceToPromises(r)

	r.Faults = nil
	slices.SortStableFunc(f.faults, func(x, y fault) int { return cmp.Compare(x.from, y.from) })
	for _, done := range f.faults {
		l := done.line
		if done.until == core.Never {
			done.until = f.closed
		}
		r.Faults = append(r.Faults, Fault{
			At: f.seconds(done.from), For: done.until.Sub(done.from).Seconds(),
			Fault: l.Fault, Target: l.Target, Who: l.Who, By: l.By,
			NodeDown: l.NodeDown, NodeSick: l.NodeSick, How: l.How, Forever: l.Forever, Nodes: f.nodesOf(done.struck),
		})
	}
}

func (f *finisher) nodesOf(processes []core.Addr) string {
	var names []string
	for _, addr := range processes {
		if addr.Agent == 0 {
			continue
		}
		cluster := f.site.Group(addr.Group)
		for _, node := range cluster.Agents[addr.Agent-1].Nodes {
			names = append(names, cluster.Nodes[node].Name)
		}
	}
	return hostlist.Compress(names)
}

// A finisher is a builder that knows the trace's zero.
type finisher struct {
	*Builder
	zero, closed core.Time
}

// seconds divides once, so that the result prints in few digits.
func (f *finisher) seconds(t core.Time) float64 {
	if t == core.Never {
		return math.Inf(1)
	}
	return float64(t-f.zero) / 1e9
}

// id returns a job's id in the trace. A job that no line accounts for keeps its
// number, so that the audit still sees what it did.
func (f *finisher) id(number uint64) string {
	if j := f.numbered[number]; j != nil {
		return whole(j.line).ID
	}
	return "job-" + strconv.FormatUint(number, 10)
}

func (f *finisher) cluster(group int32) string { return f.site.GroupName(int(group)) }

func (f *finisher) promises(seen []*wire.Witness) (lines []Promise) {
	type commit struct {
		job               uint64
		attempt, revision uint32
		start             int64
	}
	known := map[commit]bool{}
	for _, w := range seen {
		key := commit{w.Job, w.Attempt, w.Revision, w.Start}
		if w.Kind != wire.Witness_KIND_PROMISE || known[key] {
			continue
		}
		known[key] = true
		lines = append(lines, Promise{
			ID: f.id(w.Job), Attempt: w.Attempt, At: f.seconds(core.Time(w.At)),
			Start: f.seconds(core.Time(w.Start)), Revision: w.Revision, Rounds: w.Rounds, Where: w.Where,
		})
	}
	return lines
}

func (f *finisher) misfires(seen []*wire.Witness) (lines []Run) {
	for _, w := range seen {
		if w.Kind == wire.Witness_KIND_LAUNCH_FAILED {
			at := f.seconds(core.Time(w.At))
			lines = append(lines, Run{ID: f.id(w.Job), Attempt: w.Attempt, Cluster: f.cluster(w.Group), Nodes: w.Nodes, Start: at, End: &at, Outcome: NotLaunched})
		}
	}
	return lines
}

func (f *finisher) halts(seen []*wire.Witness) (lines []Halt) {
	for _, w := range seen {
		if lifted := w.Kind == wire.Witness_KIND_JOB_RELEASED; lifted || w.Kind == wire.Witness_KIND_JOB_HELD {
			lines = append(lines, Halt{ID: f.id(w.Job), At: f.seconds(core.Time(w.At)), Reason: w.Reason, Lifted: lifted})
		}
	}
	// Each replica repeats the witness.
	return slices.Compact(lines)
}

func (f *finisher) passes(seen []*wire.Witness) (lines []Pass) {
	type sample struct {
		group   int32
		at, now int64
	}
	known := map[sample]bool{}
	for _, w := range seen {
		key := sample{w.Group, w.At, w.Pass.GetNow()}
		if w.Kind == wire.Witness_KIND_PASS && !known[key] {
			known[key] = true
			lines = append(lines, Pass{Cluster: f.cluster(w.Group), At: f.seconds(core.Time(w.At)), Plan: w.Pass})
		}
	}
	return lines
}
