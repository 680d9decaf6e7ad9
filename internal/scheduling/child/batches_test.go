package child

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A surge is a few inputs that each stand for very much work. It is played at a size, which is a
// count of nodes or a tenth of a count of jobs, and calls mark after each of its steps.
type surge struct {
	name string
	play func(t testing.TB, size int, mark func(s *stage, step string))
}

var surges = []surge{
	{"piece", playPiece}, {"job", playWideJob}, {"scattered", playScatteredJob}, {"narrow", playNarrowJobs},
	{"ensemble", playEnsemble}, {"upkeep", playUpkeep}, {"queue", playLongQueue}, {"parts", playWaitingParts},
	{"kinds", playManyKinds},
}

// BenchmarkLongestBatch reports the longest batch of each step, at 100,000 agents or a million jobs.
// Run it with -benchtime 1x.
func BenchmarkLongestBatch(b *testing.B) {
	for _, surge := range surges {
		b.Run(surge.name, func(b *testing.B) {
			for b.Loop() {
				surge.play(b, 100_000, func(s *stage, step string) {
					b.ReportMetric(s.most.time.Seconds()*1000, step+"-ms")
					s.most = effort{}
					runtime.GC()
				})
			}
		})
	}
}

// Time depends on the machine, but each row and message costs a leader some microseconds.
func TestNoBatchSavesOrSendsVeryMuch(t *testing.T) {
	const size, most = 8000, 4000
	for _, surge := range surges {
		t.Run(surge.name, func(t *testing.T) {
			surge.play(t, size, func(s *stage, step string) {
				if s.most.rows > most || s.most.messages > most {
					t.Errorf("%s: a batch had %d rows, and one had %d messages", step, s.most.rows, s.most.messages)
				}
				s.most = effort{}
			})
		})
	}
}

func TestAPieceStartsOnMoreAgentsThanAreAskedAtOnce(t *testing.T) {
	playPiece(t, 30_000, func(*stage, string) {})
}

func longJob(nodes int) func(int) *tuttiv1.JobSpec {
	return func(i int) *tuttiv1.JobSpec { return spec(fmt.Sprint("u", i%1000), int32(nodes), 3600, 3600) }
}

func every(nth int, agents []*stageAgent) (some []*stageAgent) {
	for i := nth - 1; i < len(agents); i += nth {
		some = append(some, agents[i])
	}
	return some
}

func playPiece(t testing.TB, size int, mark func(*stage, string)) {
	const job = 1000
	s, nodes := newStage(t, size, 1), size/100*99
	mark(s, "connect")
	start := s.host.Time.Add(3 * time.Second)
	s.promise(job, int32(nodes), start)
	for len(s.planner.Armed()) == 0 && s.host.Time < start {
		s.step(start)
	}
	// These are swapped for the spare ones.
	s.disconnect(every(200, s.agents))
	s.pass(4 * time.Second)
	if s.reports[job].Pieces[0].Started == 0 {
		t.Fatalf("it did not start: %v", s.reports[job].Phase)
	}
	mark(s, "start")
	s.tell(&wire.ToChild{Body: &wire.ToChild_Extend{Extend: &wire.Extend{Job: job, Attempt: 1, Lease: int64(time.Hour)}}})
	s.pass(10 * time.Second)
	s.wantBusy(nodes)
	mark(s, "lease")
	s.tell(&wire.ToChild{Body: &wire.ToChild_Release{Release: &wire.Release{Job: job, Attempt: 1, Outcome: wire.Outcome_OUTCOME_CANCELLED}}})
	s.pass(5 * time.Second)
	s.wantBusy(0)
	mark(s, "end")
}

// loseAgents has some fall silent until they are given up on, and then come back.
func loseAgents(s *stage, lost []*stageAgent, mark func(*stage, string)) {
	s.disconnect(lost)
	s.pass(20 * time.Second)
	s.ask(&tuttiv1.StatusRequest{})
	mark(s, "silent")
	s.pass(2 * time.Minute)
	mark(s, "give-up")
	s.connect(lost)
	s.pass(30 * time.Second)
	mark(s, "return")
}

func playWideJob(t testing.TB, size int, mark func(*stage, string)) {
	s := newStage(t, size, 1)
	id := s.submit(1, longJob(size))
	s.pass(5 * time.Second)
	s.wantBusy(size)
	mark(s, "start")
	loseAgents(s, every(10, s.agents), mark)
	s.wantBusy(size)
	s.ask(&tuttiv1.CancelRequest{Id: id})
	s.pass(5 * time.Second)
	s.wantBusy(0)
	mark(s, "cancel")
}

func playScatteredJob(t testing.TB, size int, mark func(*stage, string)) {
	s := newStage(t, size, 1)
	s.disconnect(every(3, s.agents))
	s.pass(time.Second)
	s.submit(1, longJob(size/2))
	s.pass(5 * time.Second)
	s.wantBusy(size / 2)
	mark(s, "start")
}

func playNarrowJobs(t testing.TB, size int, mark func(*stage, string)) {
	s := newStage(t, size, 1)
	array := s.submit(1, func(int) *tuttiv1.JobSpec {
		tasks := spec("ann", 400, 3600, 3600)
		tasks.Array = &tuttiv1.Array{Indices: fmt.Sprint("1-", size/400)}
		return tasks
	})
	s.pass(10 * time.Second)
	s.wantBusy(size)
	mark(s, "array")
	s.ask(&tuttiv1.CancelRequest{Id: array})
	s.pass(5 * time.Second)
	s.wantBusy(0)
	mark(s, "cancel")
	s.submit(size, longJob(1))
	s.pass(30 * time.Second)
	s.wantBusy(size)
	mark(s, "fill")
	loseAgents(s, every(10, s.agents), mark)
	s.wantBusy(size)
	s.load(s.site)
	s.lead()
	mark(s, "lead")
	s.pass(5 * time.Second)
	s.wantBusy(size)
	mark(s, "reconcile")
}

func playEnsemble(t testing.TB, size int, mark func(*stage, string)) {
	s, tasks := newStage(t, size, 1), size/5
	promiseAll := func(first int, in time.Duration) {
		for i := range tasks {
			s.promise(core.JobID(core.ParentGroup, uint64(first+i)), 4, s.host.Time.Add(in))
		}
		s.pass(5 * time.Second)
	}
	promiseAll(1, time.Hour)
	mark(s, "book")
	s.batch(func() { s.Disconnected(parent) })
	s.batch(func() { s.Connected(parent) })
	s.pass(time.Second)
	mark(s, "reconnect")
	s.batch(func() { s.Disconnected(parent) })
	s.pass(time.Minute)
	if held := len(s.planner.Placed()); held != 0 {
		t.Fatalf("%d holds are left", held)
	}
	mark(s, "expire")
	for i := range tasks {
		s.tell(&wire.ToChild{Body: &wire.ToChild_Forget{Forget: &wire.Forget{Job: core.JobID(core.ParentGroup, uint64(1+i)), Attempt: 1}}})
	}
	s.pass(time.Second)
	s.batch(func() { s.Connected(parent) })
	promiseAll(1+tasks, 10*time.Second)
	s.pass(10 * time.Second)
	s.wantBusy(4 * tasks)
	mark(s, "start")
}

func playUpkeep(t testing.TB, size int, mark func(*stage, string)) {
	s := newStage(t, size, 1)
	s.submit(size/10, longJob(10))
	s.pass(10 * time.Second)
	s.most = effort{}
	all, half := fmt.Sprintf("a[1-%d]", size), fmt.Sprintf("a[1-%d]", size/2)
	s.ask(&tuttiv1.DrainRequest{Nodes: all})
	s.ask(&tuttiv1.DrainRequest{Nodes: all, Resume: true})
	mark(s, "drain")
	for _, window := range []struct{ name, nodes string }{{"whole", ""}, {"half", half}} {
		from := s.host.Time.Add(2 * time.Hour).Seconds()
		s.ask(&tuttiv1.MaintainRequest{Window: &tuttiv1.Window{Name: window.name, Nodes: window.nodes, From: from, Until: from + 60}})
		mark(s, window.name+"-window")
	}
	s.ask(&tuttiv1.NodesRequest{})
	s.batch(func() { s.Measure(func(string, float64, ...string) {}) })
	s.wantBusy(size)
	mark(s, "nodes")
}

func playLongQueue(t testing.TB, size int, mark func(*stage, string)) {
	s, jobs := newStage(t, 100, 1), 10*size
	begin := s.host.Time.Add(time.Minute)
	s.submit(jobs, func(i int) *tuttiv1.JobSpec {
		job := spec(fmt.Sprint("u", i%(size/10)), int32(1+i%7), float64(3600+i%5000), 3600)
		job.Begin = begin.Seconds()
		return job
	})
	mark(s, "submit")
	s.pass(time.Minute)
	mark(s, "begin")
	if listed := s.ask(&tuttiv1.ListRequest{}).(*tuttiv1.ListResponse).Jobs; len(listed) != jobs {
		t.Fatalf("%d jobs are listed", len(listed))
	}
	s.ask(&tuttiv1.ListRequest{})
	mark(s, "list")
	s.ask(&tuttiv1.ShareRequest{})
	mark(s, "share")
	array := s.submit(1, func(int) *tuttiv1.JobSpec {
		tasks := spec("ann", 1, 3600, 3600)
		tasks.Array = &tuttiv1.Array{Indices: fmt.Sprint("1-", size/5)}
		return tasks
	})
	s.ask(&tuttiv1.CancelRequest{Id: array})
	s.ask(&tuttiv1.ListRequest{Ids: []uint64{array}})
	mark(s, "array")
}

func playWaitingParts(t testing.TB, size int, mark func(*stage, string)) {
	s := newStage(t, 100, 1)
	s.submit(200, longJob(1))
	for i := range 10 * size {
		s.tell(&wire.ToChild{Body: &wire.ToChild_Watch{Watch: &wire.Watch{Part: s.partOf(core.JobID(core.ParentGroup, uint64(i+1)), 2)}}})
	}
	s.pass(10 * time.Second)
	mark(s, "watch")
	s.batch(func() { s.Disconnected(parent) })
	s.pass(time.Minute)
	if waiting := s.planner.Waiting(); waiting != 0 {
		t.Fatalf("%d parts still wait", waiting)
	}
	mark(s, "withdraw")
}

// playManyKinds has a third of the jobs take any of 250 kinds, and then some with a priority, above a hold.
func playManyKinds(t testing.TB, size int, mark func(*stage, string)) {
	const kinds = 250
	s := newStage(t, 24*kinds, kinds)
	varied := func(i int) *tuttiv1.JobSpec {
		job := spec(fmt.Sprint("u", i%400), int32(1+i*7%23), float64(600+i*7919%36_000), float64(5+i*31%200))
		if i%3 != 0 {
			job.Pieces[0].Features = []string{fmt.Sprint("k", i*13%(kinds-10))}
		}
		return job
	}
	s.submit(size, varied)
	s.pass(10 * time.Second)
	mark(s, "mixed")
	s.promise(1000, 100, s.host.Time.Add(24*time.Hour))
	s.submit(size/100, func(i int) *tuttiv1.JobSpec {
		job := varied(3 * i)
		job.Priority = 1
		return job
	})
	s.pass(10 * time.Second)
	mark(s, "urgent")
}

// So many jobs that span kinds are tried against the holds in the background.
func TestAHoldYieldsToACrowdWithAPriority(t *testing.T) {
	const kinds = 250
	s := newStage(t, kinds, kinds)
	s.submit(1, longJob(kinds))
	s.promise(1000, kinds, s.host.Time.Add(2*time.Hour))
	s.promise(2000, kinds, s.host.Time.Add(200*time.Hour))
	s.pass(time.Second)
	s.submit(100, func(i int) *tuttiv1.JobSpec {
		job := longJob(100)(i)
		job.Priority = 1
		return job
	})
	s.pass(5 * time.Second)
	if near, far := s.reports[1000].Phase, s.reports[2000].Phase; near != wire.Phase_PHASE_ENDED || far != wire.Phase_PHASE_COMMITTED {
		t.Errorf("the hold in their way is in %v, and the one behind them in %v", near, far)
	}
}

func TestANewLeaderStartsRunsThatWereOnlyPartlyNamed(t *testing.T) {
	const nodes, workflow = 3000, 1000
	s := newStage(t, 2*nodes, 1)
	start := s.host.Time.Add(core.ArmAhead + time.Second)
	s.promise(workflow, nodes, start)
	for len(s.planner.Armed()) == 0 && s.host.Time < start {
		s.step(start)
	}
	job := s.submit(1, longJob(nodes))
	s.load(s.site)
	s.lead()
	s.pass(5 * time.Second)
	s.wantBusy(2 * nodes)
	if late := core.Time(s.reports[workflow].Pieces[0].Started).Sub(start); late.Abs() > time.Second {
		t.Errorf("the piece started %v after its time", late)
	}
	if got := s.ask(&tuttiv1.GetRequest{Id: job}).(*tuttiv1.GetResponse).Job; got.Attempt != 1 || got.Summary.State != tuttiv1.State_STATE_RUNNING {
		t.Errorf("the job is %v, at attempt %d", got.Summary.State, got.Attempt)
	}
}
