package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan/reference"
)

// fullPlanStarts plans the whole queue with the reference planner, and returns
// the jobs whose start is now, with their nodes.
func (r *rig) fullPlanStarts() (starts []string) {
	now, table := int64(r.world.Time), reference.New(r.capacity)
	for _, run := range r.runs {
		table.Reserve(now, run.Until, run.Take)
	}
	var walk fairshare.Walk[*Entry]
	walk.Reset(r.Tree)
	for item := walk.Next(); item != nil; item = walk.Next() {
		e := item.Value
		needs := []reference.Need{reference.Need(e.Needs[0])}
		start := table.Earliest(needs, max(now, e.NotBefore, e.From), e.Length)
		if start == reference.Never {
			continue
		}
		take := reference.Take(needs, table.Free(start, e.Length))
		table.Reserve(start, start+e.Length, take)
		if start == now && !e.IsPart() {
			starts = append(starts, fmt.Sprint(e.ID, take))
		}
	}
	return starts
}

// kindsSite has kinds of node that each have a feature of their own, and share one with their
// neighbour. Its accounts are nested.
func kindsSite(kinds int, random *rand.Rand) string {
	text := "name = 'rig'\n[policy]\nhorizon = '1s'\n" +
		"[[account]]\nname = 'top'\n[[account]]\nname = 'x'\nparent = 'top'\nshares = 3\n[[account]]\nname = 'y'\nparent = 'top'\n" +
		"[[cluster]]\nname = 'a'\n"
	for kind := range kinds {
		text += fmt.Sprintf("[[cluster.nodes]]\nnames = 'k%dn[1-%d]'\ncpus = 1\nmemory = '1G'\nfeatures = ['k%[1]d', 'pair%[3]d']\n",
			kind, 4+random.IntN(13), kind/2)
	}
	return text
}

// A load draws entries for a kindsSite. One in every looseEvery can use several kinds.
type load struct {
	*rand.Rand
	kinds, looseEvery int
	accounts          []string
}

func (l load) add(r *rig) {
	limit := float64(10 + l.IntN(1<<l.IntN(11)))
	kind := min(l.IntN(l.kinds), l.IntN(l.kinds))
	piece := &tuttiv1.Piece{Nodes: 1 + l.Int32N(1<<l.IntN(3)), Features: []string{fmt.Sprint("k", kind)}}
	if l.IntN(l.looseEvery) == 0 {
		piece.Nodes = 1 + l.Int32N(1<<l.IntN(4))
		piece.Features = [][]string{nil, {fmt.Sprint("pair", kind/2)}}[l.IntN(2)]
	}
	account, user := l.accounts[l.IntN(len(l.accounts))], fmt.Sprint("u", l.IntN(1+l.IntN(12)))
	later := r.world.Time.Add(time.Duration(l.IntN(300)) * time.Second)
	switch l.IntN(12) {
	case 0:
		r.add(account, user, piece, later, limit, limit*l.Float64())
	case 1:
		r.lastID++
		spec := r.partOf(r.lastID, user, 0, core.DurationOf(limit))
		spec.Account, spec.Pieces[0] = account, piece
		r.become(r.partFor(spec), awaitingPartners)
		r.Aims(&wire.Aims{Parts: []*wire.Aim{{Job: spec.Job, Start: int64(later)}}, Settled: true})
	default:
		r.add(account, user, piece, 0, limit, limit*l.Float64())
	}
}

// startsWith makes a pass, and returns what it would start.
func (r *rig) startsWith(pass *pass, level uint8) (starts []string, end outcome) {
	for lot := range r.pace.caution {
		r.pace.caution[lot] = caution{degree: level}
	}
	r.pace.retry = 0
	pass.begin(r.Planner, r.world.Time, scope{})
	end = pass.run(1 << 40)
	for _, s := range pass.starts {
		starts = append(starts, fmt.Sprint(s.Entry.ID, s.Take))
	}
	return starts, end
}

func TestAPassStartsWhatAFullPlanWouldWithAnyCaution(t *testing.T) {
	var deep, risked, tooBolds, narrowed int
	for seed := range uint64(240) {
		l := load{Rand: rand.New(rand.NewPCG(seed, 1)), accounts: [][]string{{""}, {"", "x", "y", "top"}}[seed%2]}
		l.kinds, l.looseEvery = []int{1, 2, 3, 6, 20}[l.IntN(5)], []int{2, 5, 30, 1000}[l.IntN(4)]
		r := newRig(t, kindsSite(l.kinds, l.Rand))
		for step := range 10 {
			for range 8 + 4*l.kinds {
				l.add(r)
			}
			want, pass := r.fullPlanStarts(), newPass()
			for _, level := range []uint8{0, 1, 2, mostCaution} {
				got, end := r.startsWith(pass, level)
				if end == tooBold && level < mostCaution && len(got) <= len(want) {
					tooBolds++
					got = append(got, want[len(got):]...)
				}
				if !slices.Equal(got, want) {
					t.Fatalf("seed %d, step %d, caution %d: started %v, want %v", seed, step, level, got, want)
				}
				left := slices.IndexFunc(pass.trail, func(v visit) bool { return v.at == leftOut })
				if left >= 0 && slices.ContainsFunc(pass.trail[left:], func(v visit) bool { return v.at == pass.now }) {
					deep++
					risked += min(1, len(pass.risks))
				}
				if len(pass.pruning.items) > 0 && pass.walk.PauseAt == 0 {
					narrowed++
				}
			}
			r.until(float64(step+1) * 40)
		}
	}
	if min(deep, risked, tooBolds, narrowed) < 50 {
		t.Errorf("%d passes started a job after leaving one out, %d of them with risks; %d were too bold, and %d narrowed",
			deep, risked, tooBolds, narrowed)
	}
}

// crowd fills the plain nodes, and queues so many jobs for them.
func (r *rig) crowd(jobs int) {
	for i := range 1 + jobs {
		r.add("", fmt.Sprint("u", i%50), &tuttiv1.Piece{Nodes: 12, Features: []string{"plain"}}, 0, 1000, 1000)
	}
	r.until(1)
}

func TestAJobForAnIdleKindCostsTheSameBehindAnyQueue(t *testing.T) {
	var work []int
	for _, jobs := range []int{500, 50_000} {
		r := newRig(t, twoKinds)
		r.crowd(jobs)
		e := r.add("", "u7", &tuttiv1.Piece{Nodes: 1, Gpus: 1}, 0, 5000, 5000)
		r.Advance()
		if r.started[e.ID] != r.world.Time {
			t.Fatalf("it did not start behind %d jobs", jobs)
		}
		work = append(work, r.pace.quick.done())
	}
	if work[1] > work[0]+work[0]/10 {
		t.Errorf("the pass did %d units of work behind a short queue, and %d behind a long one", work[0], work[1])
	}
}

func TestAPassThatMustPlanALongQueueGoesOnInSlices(t *testing.T) {
	r := newRig(t, twoKinds)
	r.policy.Horizon = 1000 * time.Hour * 24 // so that all of the queue is its front
	r.crowd(40_000)
	r.until(5)
	e := r.add("", "u7", &tuttiv1.Piece{Nodes: 1, Gpus: 1}, 0, 5000, 5000)
	slicesRun, before := 0, 0
	for r.Advance(); r.pace.long != nil; slicesRun++ {
		pass := r.pace.long
		if did := pass.done() - before; did > sliceWork+sliceWork/10 {
			t.Fatalf("one slice did %d units of work", did)
		}
		before, r.world.Time = pass.done(), r.NextPass(r.world.Time)
		r.Advance()
	}
	if slicesRun < 3 || r.started[e.ID] == 0 {
		t.Errorf("after %d slices, the last job's start is %v", slicesRun, r.started[e.ID])
	}
}

// A slowEnv's clock goes on while the planner works.
type slowEnv struct{ *coretest.Env }

func (e slowEnv) Now() core.Time {
	e.Time = e.Time.Add(20 * time.Microsecond)
	return e.Time
}

func TestASliceEndsEarlyOnASlowMachine(t *testing.T) {
	r := newRig(t, twoKinds)
	r.policy.Horizon = 1000 * time.Hour * 24
	r.crowd(40_000)
	r.until(5)
	e := r.add("", "u7", &tuttiv1.Piece{Nodes: 1, Gpus: 1}, 0, 5000, 5000)
	r.env = slowEnv{r.world}
	for end := core.Time(at(15)); r.started[e.ID] == 0 && r.world.Time < end; {
		began := r.world.Time
		next := r.Advance()
		if took := r.world.Time.Sub(began); took > longestSlice+time.Millisecond {
			t.Fatalf("a batch took %v", took)
		}
		r.world.Time = max(r.world.Time, next)
	}
	if r.started[e.ID] == 0 {
		t.Error("the last job never started")
	}
}

func TestALongPassRestsButNoAskWaitsForThat(t *testing.T) {
	r := newRig(t, twoKinds)
	r.policy.Horizon = 24 * time.Hour
	running := r.submit("u", 16, 100, 100)
	for range 800 {
		r.submit("u", 16, 100, 100)
	}
	r.until(1)
	r.Replan()
	r.Advance()
	whole, restEnds := len(r.pace.quick.trail), r.pace.next
	if rest := restEnds.Sub(r.world.Time); rest <= 0 || rest > longestRest {
		t.Fatalf("after %d entries it rests for %v", whole, rest)
	}
	if q := r.quote(r.partOf(1000, "w", 16, time.Minute)); !q.Turn || len(r.pace.quick.trail) >= whole/2 {
		t.Errorf("quote = %v, after a pass of %d entries", q, len(r.pace.quick.trail))
	}
	r.Withdraw(1000)
	r.Vacate(r.runs[0].Take, r.runs[0].Until)
	r.until(1 + longestRest.Seconds())
	if started := r.started[running.ID+1]; started != restEnds {
		t.Errorf("the next job started at %v, and the rest ended at %v", started.Sub(zero), restEnds.Sub(zero))
	}
}

func TestAMoveDoesNotClaimItsSpareTwice(t *testing.T) {
	r := newRig(t, twoKinds)
	r.submit("u", 16, 1000, 100)
	others := map[uint64]*Hold{}
	for job, nodes := range map[uint64]int32{2000: 3, 3000: 1} {
		other := r.partOf(job, "x", nodes, time.Hour)
		other.FixedStart = true
		others[job] = r.hold(other, 1007)
	}
	// It holds 8 plain nodes. Once a ninth is free, that is its spare, and a move takes it.
	p := r.partOf(1000, "w", 12, time.Hour)
	r.hold(p, 1007)
	r.Retire(others[3000])
	r.until(100.1)
	r.quote(p)
	if free := r.pace.quick.line.Free(at(100.1), at(9000), nil); slices.Min(free) < 0 {
		t.Errorf("the plan leaves %v nodes free", free)
	}
}
