package child

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// A batch takes up to stageEvents messages, or stageCalls calls, and lasts stageBatch of virtual time.
const (
	stageEvents = 512
	stageCalls  = 128
	stageBatch  = 2 * time.Millisecond
)

// A stage is a child with an agent for each node, and a parent that gives every ready hold its go.
// It runs the child in batches, as a leader does, and notes the most that one of them took.
type stage struct {
	testing.TB
	*Child
	host   *stageHost
	due    core.Time
	inbox  []func()
	agents []*stageAgent
	// wakes has the agents' timers.
	wakes timers.Queue
	// reports and openings have the latest about each workflow.
	reports  map[uint64]*wire.Report
	openings map[uint64][]int64
	most     effort
}

// An effort is what a batch took: its thread's CPU time, with the encoding of its rows and messages.
type effort struct {
	time           time.Duration
	rows, messages int
}

type stageAgent struct {
	*agent.Agent
	env  *coretest.Env
	peer core.Peer
	wake timers.Timer
	cut  bool
}

// A stageHost encodes what a real host does in a batch, and leaves the rest for afterwards.
type stageHost struct {
	*coretest.Env
	disk map[core.Key][]byte
	// offLoop is the work for other goroutines, and next the calls that the next batch owes.
	offLoop, next []func()
}

func (h *stageHost) Witnessing() bool      { return false }
func (h *stageHost) Delete(key core.Key)   { h.Rows[key] = nil }
func (h *stageHost) WhenSaved(done func()) { h.next = append(h.next, done) }

func (h *stageHost) Get(key core.Key, row proto.Message) bool {
	value, found := h.disk[key]
	if open, changed := h.Rows[key]; changed {
		value, _ = proto.Marshal(open)
		found = open != nil
	}
	return found && proto.Unmarshal(value, row) == nil
}

func (h *stageHost) Background(work, done func()) {
	h.offLoop, h.next = append(h.offLoop, work), append(h.next, done)
}

func (h *stageHost) ReplyLater(call *core.Call, build func() proto.Message) {
	h.offLoop = append(h.offLoop, func() { call.Done(build, nil) })
}

// newStage divides the nodes equally among so many kinds, each with a feature of its own.
func newStage(t testing.TB, nodes, kinds int) *stage {
	var file strings.Builder
	file.WriteString("name = \"stage\"\n[[cluster]]\nname = \"a\"\nnodes_per_agent = 1\n")
	for kind := range kinds {
		fmt.Fprintf(&file, "[[cluster.nodes]]\nnames = \"a[%d-%d]\"\ncpus = 8\nmemory = \"8G\"\nfeatures = [\"k%d\"]\n",
			kind*nodes/kinds+1, (kind+1)*nodes/kinds, kind)
	}
	layout, err := site.Parse("stage.toml", []byte(file.String()))
	if err != nil {
		t.Fatal(err)
	}
	s := &stage{TB: t, host: &stageHost{Env: coretest.NewEnv(zero), disk: map[core.Key][]byte{}}}
	s.reports, s.openings = map[uint64]*wire.Report{}, map[uint64][]int64{}
	for i := range nodes {
		env := coretest.NewEnv(zero)
		s.agents = append(s.agents, &stageAgent{Agent: agent.New(env, layout.Group(1), i+1, nil), env: env, peer: core.Peer{Group: 1, Agent: i + 1}})
	}
	s.load(layout)
	s.lead()
	s.pass(time.Second)
	return s
}

// load replaces the child by one that has the saved rows, and has not started.
func (s *stage) load(layout *site.Site) {
	s.Child, s.inbox, s.host.next = New(s.host, layout, 1), nil, nil
	for _, key := range slices.Sorted(maps.Keys(s.host.disk)) {
		if !key.Live() {
			continue
		}
		if err := s.Load(key, s.host.disk[key]); err != nil {
			s.Fatal(err)
		}
	}
}

// lead starts the child, and has everyone reach it.
func (s *stage) lead() {
	s.batch(s.Start)
	s.inbox = append(s.inbox, func() { s.Connected(parent) })
	s.tell(&wire.ToChild{Body: &wire.ToChild_Watched{}})
	s.connect(s.agents)
}

func (s *stage) connect(agents []*stageAgent) {
	for _, a := range agents {
		a.cut = false
		s.inbox = append(s.inbox, func() { s.Connected(a.peer) })
		s.onAgent(a, func() { a.Connected(core.Peer{Group: 1}) })
	}
}

func (s *stage) disconnect(agents []*stageAgent) {
	for _, a := range agents {
		a.cut = true
		s.inbox = append(s.inbox, func() { s.Disconnected(a.peer) })
	}
}

func (s *stage) onAgent(a *stageAgent, do func()) {
	a.env.Time = s.host.Time
	do()
	s.wakes.Set(&a.wake, a.Advance(), func() { s.onAgent(a, func() {}) })
	for _, sent := range a.env.Drain() {
		if !a.cut {
			s.inbox = append(s.inbox, func() { s.Receive(a.peer, sent.Message) })
		}
	}
}

// tell has a message from the parent arrive.
func (s *stage) tell(m *wire.ToChild) {
	s.inbox = append(s.inbox, func() { s.Receive(parent, &wire.Message{Body: &wire.Message_ToChild{ToChild: m}}) })
}

func (s *stage) hear(r *wire.Report) {
	s.reports[r.Job] = r
	if r.Doubt != 0 {
		s.tell(&wire.ToChild{Body: &wire.ToChild_Doubt{Doubt: &wire.Doubt{Job: r.Job, Attempt: r.Attempt}}})
	}
	if r.Phase == wire.Phase_PHASE_READY {
		s.tell(&wire.ToChild{Body: &wire.ToChild_Go{Go: &wire.Go{Job: r.Job, Attempt: r.Attempt, Revision: r.Revision}}})
	}
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Linux always has this clock.
	return time.Duration(t.Nano())
}

// batch runs one, which begins with some events.
func (s *stage) batch(events ...func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	h, began := s.host, threadTime()
	events, h.next = slices.Concat(events, h.next), nil
	for _, event := range events {
		event()
	}
	s.due = s.Advance()
	values, sent := make(map[core.Key][]byte, len(h.Rows)), h.Drain()
	for key, row := range h.Rows {
		if values[key] = nil; row != nil {
			values[key], _ = proto.MarshalOptions{}.MarshalAppend([]byte{}, row)
		}
	}
	for _, m := range sent {
		_, _ = proto.Marshal(m.Message)
	}
	s.most = effort{max(s.most.time, threadTime()-began), max(s.most.rows, len(values)), max(s.most.messages, len(sent))}
	s.endBatch(values, sent)
}

func (s *stage) endBatch(values map[core.Key][]byte, sent []coretest.Sent) {
	h := s.host
	for key, value := range values {
		if h.disk[key] = value; value == nil {
			delete(h.disk, key)
		}
	}
	for _, work := range h.offLoop {
		work()
	}
	h.Rows, h.offLoop, h.Time = map[core.Key]proto.Message{}, nil, h.Time.Add(stageBatch)
	for _, m := range sent {
		if m.To != parent {
			if a := s.agents[m.To.Agent-1]; !a.cut {
				s.onAgent(a, func() { a.Receive(core.Peer{Group: 1}, m.Message) })
			}
			continue
		}
		news := m.Message.GetToParent()
		for _, o := range news.GetSurvey().GetParts() {
			s.openings[o.Job] = o.Edges
		}
		if number := news.GetSurvey().GetNumber(); number != 0 {
			s.planner.Aims(&wire.Aims{Read: number})
		}
		for _, r := range append(news.GetInventory().GetReports(), news.GetReport()) {
			if r != nil {
				s.hear(r)
			}
		}
	}
}

// step runs the next batch, if there is one before a time, and otherwise goes on to that time.
func (s *stage) step(until core.Time) {
	h := s.host
	if len(s.inbox)+len(h.next) == 0 {
		h.Time = max(h.Time, min(until, s.due, s.wakes.Next()))
	}
	s.wakes.Run(h.Time)
	if len(s.inbox)+len(h.next) > 0 || s.due <= h.Time {
		events := s.inbox[:min(len(s.inbox), stageEvents)]
		s.inbox = s.inbox[len(events):]
		s.batch(events...)
	}
}

func (s *stage) pass(d time.Duration) {
	for until := s.host.Time.Add(d); s.host.Time < until; {
		s.step(until)
	}
}

// ask has an admin make some calls, and returns the answer to the last.
func (s *stage) ask(requests ...proto.Message) proto.Message {
	s.Helper()
	var answer *coretest.Answer
	for some := range slices.Chunk(requests, stageCalls) {
		s.batch(func() {
			for _, request := range some {
				answer = coretest.Call(s.Child, "admin", request)
			}
		})
	}
	for until := s.host.Time.Add(time.Minute); !answer.Done && s.host.Time < until; {
		s.step(until)
	}
	if !answer.Done || answer.Err != nil {
		s.Fatalf("done %v, error %v", answer.Done, answer.Err)
	}
	return answer.Response
}

// submit makes so many submissions, and returns the last one's id.
func (s *stage) submit(count int, specOf func(i int) *tuttiv1.JobSpec) uint64 {
	s.Helper()
	requests := make([]proto.Message, count)
	for i := range requests {
		requests[i] = &tuttiv1.SubmitRequest{Spec: specOf(i)}
	}
	return s.ask(requests...).(*tuttiv1.SubmitResponse).Job.Id
}

func (s *stage) partOf(job uint64, nodes int32) *wire.Part {
	return &wire.Part{Job: job, User: "ann", Submitted: int64(zero), Limit: int64(time.Hour), Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: nodes}}}
}

// promise commits a hold for a workflow whose piece runs until it is stopped.
func (s *stage) promise(job uint64, nodes int32, start core.Time) {
	part := s.partOf(job, nodes)
	tasks := []*wire.Task{{User: part.User, Limit: part.Limit, Runtime: part.Limit}}
	s.tell(&wire.ToChild{Body: &wire.ToChild_Hold{Hold: &wire.Hold{Part: part, Attempt: 1, Revision: 1, Start: int64(start), Tasks: tasks}}})
	s.tell(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: job, Attempt: 1, Revision: 1}}})
}

// wantBusy checks how many nodes runs have.
func (s *stage) wantBusy(nodes int) {
	s.Helper()
	busy := 0
	for _, class := range s.ask(&tuttiv1.StatusRequest{}).(*tuttiv1.StatusResponse).Classes {
		busy += int(class.Busy)
	}
	if busy != nodes {
		s.Fatalf("%d nodes are busy, and not %d", busy, nodes)
	}
}
