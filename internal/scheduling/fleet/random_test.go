package fleet

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/text/hostlist"
)

var seeds = flag.Int("seeds", 400, "how many seeds the random test plays")

// A storm plays a careless child and a hostile network, and remembers what the
// fleet claimed so that it can be held against what the agents did.
type storm struct {
	*world
	rand   *rand.Rand
	claims []*claim // by job number
}

type claim struct {
	id         RunID
	nodes      int
	piece, let bool // let says that Go was called
	scripted   bool
	start      core.Time
	lease      time.Duration // the longest that was given
	killed     core.Time
	status     *wire.RunStatus
	told       core.Time // when the end was reported
}

func (s *storm) upTo(d time.Duration) time.Duration { return time.Duration(s.rand.Int64N(int64(d))) }

func playStorm(t *testing.T, seed uint64, sliced bool) *storm {
	r := rand.New(rand.NewPCG(seed, 0))
	s := &storm{world: newWorld(t, newCluster(2+r.IntN(6), 2+r.IntN(6), 1+r.IntN(2))), rand: r}
	s.changed = s.note
	if sliced {
		s.slice, s.rest = 1+int(seed%2), 30*time.Millisecond
		s.fleet.slice = s.slice
	}
	slow := r.IntN(20)
	s.delay = func() time.Duration {
		if r.IntN(100) < slow {
			return s.upTo(time.Duration(1+r.IntN(6)) * time.Second)
		}
		return s.upTo(20 * time.Millisecond)
	}
	faults := r.IntN(30)
	for range 300 {
		if r.IntN(100) < faults {
			s.fault()
		} else {
			s.do(s.work)
		}
		s.checkCounts()
		s.pass(s.upTo(time.Second))
	}
	s.pass(time.Minute)
	s.connectAll()
	for node := range s.cluster.Nodes {
		s.setDown(node, false)
	}
	s.pass(2 * time.Minute)
	return s
}

func (s *storm) fault() {
	h, node := s.hosts[s.rand.IntN(len(s.hosts))], s.rand.IntN(len(s.cluster.Nodes))
	outage := s.upTo([]time.Duration{time.Second, 5 * time.Second, 50 * time.Second}[s.rand.IntN(3)])
	switch s.rand.IntN(5) {
	case 0:
		s.cut(h)
	case 1:
		s.restart(h)
	case 2:
		h.pausedUntil = max(h.pausedUntil, s.now.Add(outage))
		s.after(2*time.Second, func() { s.cut(h) })
	case 3:
		s.setDown(node, true)
		s.after(outage, func() { s.setDown(node, false) })
	case 4:
		s.failOver()
		for _, h := range s.hosts {
			s.after(s.upTo(2*time.Second), func() { s.connect(h) })
		}
	}
	s.after(outage, func() { s.connect(h) })
}

func (s *storm) work(f *Fleet) {
	if len(s.claims) > 0 && s.rand.IntN(2) == 0 {
		c := s.claims[max(0, len(s.claims)-1-s.rand.IntN(6))]
		if s.rand.IntN(5) == 0 {
			c.killed = min(c.killed, s.now)
			f.Kill(c.id, wire.Outcome_OUTCOME_CANCELLED)
		} else if c.piece && c.status != nil {
			c.lease = max(c.lease, time.Duration(c.status.Lease)+core.LeaseStep)
			f.Extend(c.id, c.lease)
		}
		return
	}
	c := &claim{id: RunID{Job: uint64(len(s.claims)), Attempt: 1}, start: s.now, lease: core.LeaseStep, killed: core.Never}
	task := &wire.Task{Limit: int64(time.Second + s.upTo(50*time.Second)), Runtime: int64(s.upTo(30 * time.Second))}
	if s.rand.IntN(8) == 0 {
		task.Script, c.scripted = &tuttiv1.Script{Text: "true"}, true
	}
	take, fits := make([]int32, len(f.Free())), true
	for class, free := range f.Free() {
		take[class] = s.rand.Int32N(4)
		c.nodes, fits = c.nodes+int(take[class]), fits && take[class] <= free
	}
	var err error
	if c.piece = s.rand.IntN(2) == 0; c.piece {
		c.start = s.now.Add(core.ArmAhead - s.upTo(3*time.Second))
		_, err = f.Arm(c.id, task, take, c.start)
		s.after(s.upTo(time.Duration(1+s.rand.IntN(8))*time.Second), func() {
			if err == nil {
				c.let = true
				s.do(func(f *Fleet) { f.Go(c.id, &wire.Meeting{}) })
			}
		})
	} else {
		_, err = f.Launch(c.id, task, take)
	}
	if (err == nil) != (fits && c.nodes > 0) {
		s.Fatalf("asked for %v nodes, which fit: %v; got error %v", take, fits, err)
	}
	if err == nil {
		s.claims = append(s.claims, c)
	}
}

func (s *storm) note(r *Run) {
	c := s.claims[r.ID.Job]
	if c.status = r.Status; time.Duration(r.Status.Lease) > c.lease {
		s.Errorf("job %d reports a lease that it was never given", r.ID.Job)
	}
	if r.Status.Ended != 0 && c.told == 0 {
		c.told = s.now
		s.after(s.upTo(3*time.Second), func() { s.do(func(f *Fleet) { f.Forget(r.ID) }) })
	}
}

func (s *storm) checkCounts() {
	for class, down := range s.fleet.Down() {
		sum := down + s.fleet.Free()[class]
		for _, r := range s.fleet.runs {
			sum += r.Take[class]
		}
		if down < 0 || int(sum) != s.cluster.Classes[class].Count {
			s.Fatalf("class %d: %d down and %d in all", class, down, sum)
		}
	}
}

// A stay is what one run did on one node.
type stay struct {
	job        uint64
	agent      int32
	start, end core.Time
	outcome    wire.Outcome
}

// stays replays the witnesses, and checks that no node ever had two runs.
func (s *storm) stays() map[uint64][]*stay {
	byJob, latest := map[uint64][]*stay{}, map[string]*stay{}
	for _, w := range s.seen {
		names, _ := hostlist.Expand(w.Nodes)
		at := core.Time(w.At)
		for _, name := range names {
			last := latest[name]
			if w.Kind == wire.Witness_KIND_RUN_ENDED {
				last.end, last.outcome = at, w.Outcome
				continue
			}
			if last != nil && last.end > at {
				s.Errorf("job %d started on %s beside job %d", w.Job, name, last.job)
			}
			latest[name] = &stay{job: w.Job, agent: w.Agent, start: at, end: core.Never}
			byJob[w.Job] = append(byJob[w.Job], latest[name])
		}
		for _, last := range latest {
			if w.Kind == wire.Witness_KIND_UNSPECIFIED && last.agent == w.Agent && last.end == core.Never {
				last.end, last.outcome = at, wire.Outcome_OUTCOME_NODE_FAILURE
			}
		}
	}
	return byJob
}

func (s *storm) check(c *claim, stays []*stay) {
	must := func(ok bool, what string) {
		if !ok {
			s.Errorf("job %d %s: %+v", c.id.Job, what, c)
		}
	}
	must(c.told != 0, "never ended")
	must(len(stays) <= c.nodes, "ran twice")
	must(len(stays) == 0 || c.let || !c.piece, "started without a go")
	must(len(stays) == 0 || c.status.GetOutcome() != wire.Outcome_OUTCOME_NOT_STARTED, "ran, and is said not to have")
	must(len(stays) > 0 || c.status.GetStarted() == 0, "never ran, and is said to have")
	must(!strings.Contains(c.status.GetDetail(), "busy"), "was given a busy node")
	for _, st := range stays {
		must(st.start >= c.start.Add(-worstTrip), "started early")
		must(st.start <= c.start.Add(core.StartDeadline), "started late")
		// Only the restart of a paused agent hides when a run really ended.
		must(st.end <= c.told || st.outcome == wire.Outcome_OUTCOME_NODE_FAILURE, "ran on after its end was reported")
		must(st.start <= c.told, "started after its end was reported")
		must(!c.piece || st.end <= c.start.Add(c.lease) || st.outcome == wire.Outcome_OUTCOME_NODE_FAILURE, "outlived its lease")
		must(st.outcome != wire.Outcome_OUTCOME_CANCELLED || c.killed <= st.end, "was cancelled by nobody")
		must(st.outcome == wire.Outcome_OUTCOME_COMPLETED || c.status.GetOutcome() != wire.Outcome_OUTCOME_COMPLETED || c.scripted,
			"is said to have completed")
	}
	must(len(stays) == c.nodes || c.status.GetStarted() == 0 || c.scripted, "started short")
}

func TestRandomFaults(t *testing.T) { playStorms(t, false) }

// Small slices, far apart, put faults in the middle of what is otherwise done at once.
func TestRandomFaultsBetweenSlices(t *testing.T) { playStorms(t, true) }

func playStorms(t *testing.T, sliced bool) {
	outcomes := map[wire.Outcome]int{}
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := playStorm(t, seed, sliced)
			stays := s.stays()
			for _, c := range s.claims {
				s.check(c, stays[c.id.Job])
				outcomes[c.status.GetOutcome()]++
			}
			s.wantIdle()
		})
	}
	t.Log(outcomes)
}

func TestSameSeedSameHistory(t *testing.T) {
	for seed := range uint64(10) {
		a, b := playStorm(t, seed, false).seen, playStorm(t, seed, false).seen
		if len(a) == 0 || !slices.EqualFunc(a, b, func(x, y *wire.Witness) bool { return proto.Equal(x, y) }) {
			t.Errorf("seed %d gave two histories, or none", seed)
		}
	}
}
