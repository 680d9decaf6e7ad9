package parent

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

// The test site's clusters, by group.
const a, b, c = 1, 2, 3

const zero = core.Time(1_800_000_000 * time.Second)

func at(seconds float64) int64 { return int64(zero.Add(core.DurationOf(seconds))) }

func since(t int64) float64 { return core.Time(t).Sub(zero).Seconds() }

// A rig plays the children's side of the links, line by line.
type rig struct {
	testing.TB
	*Parent
	env *coretest.Env
	// asks holds the id of the last question about each job, by group.
	asks map[[2]uint64]uint64
	// sent holds what the last expect call checked.
	sent []coretest.Sent
}

func newRig(t testing.TB) *rig {
	text := "name = 'test'\n[[account]]\nname = 'beam'\nusers = ['bea']\nbooking_node_hours = 1"
	for _, name := range []string{"a", "b", "c"} {
		text += fmt.Sprintf("\n[[cluster]]\nname = %q\n[[cluster.nodes]]\nnames = \"%s[1-100]\"\ncpus = 1\nmemory = \"1G\"", name, name)
	}
	s, err := site.Parse("test.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{TB: t, env: coretest.NewEnv(zero.Add(-time.Minute)), asks: map[[2]uint64]uint64{}}
	r.Parent = New(r.env, s)
	r.Start()
	r.open(a)
	r.open(b)
	r.open(c)
	r.until(0)
	return r
}

// failOver replaces the parent with a new leader, whose links are closed.
func (r *rig) failOver() {
	r.Parent = New(r.env, r.site)
	r.env.Restart(r, r.Parent)
	r.env.Settle(r.Parent)
}

// until lets time pass, and fires timers exactly when they are due.
func (r *rig) until(seconds float64) {
	end := core.Time(at(seconds))
	for r.env.Time < end {
		r.env.Time = min(r.env.Settle(r.Parent), end)
	}
	r.env.Settle(r.Parent)
}

func (r *rig) hear(group int, msg *wire.ToParent) {
	r.Receive(core.Peer{Group: group}, &wire.Message{Body: &wire.Message_ToParent{ToParent: msg}})
	r.env.Settle(r.Parent)
}

func (r *rig) open(group int, reports ...*wire.Report) {
	r.Connected(core.Peer{Group: group})
	r.hear(group, &wire.ToParent{Body: &wire.ToParent_Inventory{Inventory: &wire.Inventory{Reports: reports}}})
}

func (r *rig) cut(group int) {
	r.Disconnected(core.Peer{Group: group})
	r.env.Settle(r.Parent)
}

// room builds a quote whose turn has come, from pairs of a time and a room.
func room(steps ...float64) *wire.Quote {
	q := &wire.Quote{Turn: true, Estimate: at(steps[0])}
	for i := 0; i < len(steps); i += 2 {
		q.From, q.Room = append(q.From, at(steps[i])), append(q.Room, int32(steps[i+1]))
	}
	return q
}

func (r *rig) quote(group int, job uint64, q *wire.Quote) {
	q.Id, q.Job = r.asks[[2]uint64{uint64(group), job}], job
	r.hear(group, &wire.ToParent{Body: &wire.ToParent_Quote{Quote: q}})
}

func (r *rig) nudge(group int, revision uint32) {
	r.hear(group, &wire.ToParent{Body: &wire.ToParent_Nudge{Nudge: &wire.Nudge{Job: first, Revision: revision}}})
}

func (r *rig) answerHold(group int, revision uint32, ok bool) {
	r.hear(group, &wire.ToParent{Body: &wire.ToParent_Held{Held: &wire.Held{Job: first, Attempt: 1, Revision: revision, Ok: ok}}})
}

func (r *rig) report(group int, report *wire.Report) {
	r.hear(group, &wire.ToParent{Body: &wire.ToParent_Report{Report: report}})
}

// first is the id of the first workflow.
const first = 1000

// reportIn builds a report on the first hold of the first workflow.
func reportIn(p wire.Phase, pieces ...*wire.RunStatus) *wire.Report {
	return &wire.Report{Job: first, Attempt: 1, Revision: 1, Phase: p, Pieces: pieces}
}

func (r *rig) call(user string, request proto.Message) *coretest.Answer {
	answer := coretest.Call(r.Parent, user, request)
	r.env.Settle(r.Parent)
	return answer
}

// spec asks for ten nodes for 100 s on each of the named clusters.
func spec(clusters ...string) *tuttiv1.JobSpec {
	s := &tuttiv1.JobSpec{Limit: 100}
	for _, cluster := range clusters {
		s.Pieces = append(s.Pieces, &tuttiv1.Piece{Cluster: cluster, Nodes: 10})
	}
	return s
}

func (r *rig) submit(s *tuttiv1.JobSpec) *coretest.Answer {
	return r.call("ann", &tuttiv1.SubmitRequest{Spec: s})
}

func (r *rig) job() *tuttiv1.Job {
	r.Helper()
	return response[*tuttiv1.GetResponse](r, r.call("ann", &tuttiv1.GetRequest{Id: first, SkipEstimates: true})).Job
}

func response[T proto.Message](t testing.TB, answer *coretest.Answer) T {
	t.Helper()
	if !answer.Done || answer.Err != nil {
		t.Fatalf("answered: %v, error: %v", answer.Done, answer.Err)
	}
	return answer.Response.(T)
}

func (r *rig) wantSummary(got *tuttiv1.Summary, state tuttiv1.State, reason string) {
	r.Helper()
	if got.State != state || !strings.Contains(got.Reason, reason) {
		r.Fatalf("got %v %q, want %v %q", got.State, got.Reason, state, reason)
	}
}

func (r *rig) wantState(state tuttiv1.State, reason string) {
	r.Helper()
	r.wantSummary(r.job().Summary, state, reason)
}

// expect checks every message since the last check.
func (r *rig) expect(want string) {
	r.Helper()
	if got := r.transcript(); got != want {
		r.Fatalf("at %g s the parent sent\n  %s\nwant\n  %s", since(int64(r.env.Time)), got, want)
	}
}

// drain returns what has been sent, less the messages that bear only on reserved starts, or on how far ids have come.
func (r *rig) drain() []coretest.Sent {
	return slices.DeleteFunc(r.env.Drain(), func(sent coretest.Sent) bool {
		m := sent.Message.GetToChild()
		return m.GetAims() != nil || m.GetWatched() != nil || m.GetJobNews().GetLast() != 0
	})
}

func (r *rig) transcript() string {
	var lines []string
	r.sent = r.drain()
	for _, sent := range r.sent {
		msg := sent.Message.GetToChild()
		if ask := msg.GetAsk(); ask != nil {
			r.asks[[2]uint64{uint64(sent.To.Group), ask.Part.Job}] = ask.Id
		}
		lines = append(lines, r.site.GroupName(sent.To.Group)+" "+line(msg))
	}
	return strings.Join(lines, ", ")
}

// line abbreviates a message. A hold is named as attempt.revision.
func line(msg *wire.ToChild) string {
	flag := func(set bool, name string) string { return map[bool]string{true: " " + name}[set] }
	switch m := msg.Body.(type) {
	case *wire.ToChild_Ask:
		return "ask" + flag(m.Ask.Firm, "firm") + flag(m.Ask.Dry, "dry")
	case *wire.ToChild_AskEstimates:
		return "estimates"
	case *wire.ToChild_Decline:
		return "decline" + flag(m.Decline.Apart, "apart")
	case *wire.ToChild_Hold:
		return fmt.Sprintf("hold %d.%d at %g", m.Hold.Attempt, m.Hold.Revision, since(m.Hold.Start))
	case *wire.ToChild_Commit:
		return fmt.Sprintf("commit %d.%d", m.Commit.Attempt, m.Commit.Revision)
	case *wire.ToChild_Abort:
		return fmt.Sprintf("abort %d.%d", m.Abort.Attempt, m.Abort.Revision)
	case *wire.ToChild_Go:
		return fmt.Sprintf("go %d.%d", m.Go.Attempt, m.Go.Revision)
	case *wire.ToChild_Extend:
		return fmt.Sprintf("extend %g", time.Duration(m.Extend.Lease).Seconds())
	case *wire.ToChild_Release:
		return fmt.Sprintf("release %d %s", m.Release.Attempt, strings.ToLower(strings.TrimPrefix(m.Release.Outcome.String(), "OUTCOME_")))
	case *wire.ToChild_Forget:
		return fmt.Sprintf("forget %d", m.Forget.Attempt)
	case *wire.ToChild_Doubt:
		return "doubt" + flag(m.Doubt.Until == 0, "over")
	case *wire.ToChild_Watch:
		return "watch"
	}
	return "withdraw"
}

// holding brings the first workflow, on a and b, to where holds at 100 s are sent.
func (r *rig) holding(s *tuttiv1.JobSpec) *coretest.Answer {
	r.Helper()
	answer := r.submit(s)
	r.expect("a ask, b ask")
	r.quote(a, first, room(100, 10))
	r.quote(b, first, room(0, 10))
	r.expect("a hold 1.1 at 100, b hold 1.1 at 100")
	return answer
}

// decided carries on to where the commits are sent.
func (r *rig) decided(s *tuttiv1.JobSpec) *coretest.Answer {
	r.Helper()
	answer := r.holding(s)
	r.answerHold(a, 1, true)
	r.answerHold(b, 1, true)
	r.expect("a commit 1.1, b commit 1.1")
	return answer
}

func promised(t *testing.T) *rig {
	r := newRig(t)
	r.decided(spec("a", "b"))
	r.report(a, reportIn(wire.Phase_PHASE_COMMITTED))
	r.report(b, reportIn(wire.Phase_PHASE_COMMITTED))
	return r
}

// ready builds a report on an armed piece. Piece i is on group i+1.
func ready(group int) *wire.Report {
	return reportIn(wire.Phase_PHASE_READY, &wire.RunStatus{Piece: int32(group - 1), Lead: fmt.Sprint("host", group)})
}

func running(group int, lease time.Duration) *wire.Report {
	return reportIn(wire.Phase_PHASE_GOING, &wire.RunStatus{Piece: int32(group - 1), Started: at(100), Lease: int64(lease)})
}

func over(group int, outcome wire.Outcome, when float64) *wire.Report {
	run := &wire.RunStatus{Piece: int32(group - 1), Outcome: outcome, Ended: at(when), ExitCode: int32(group)}
	if outcome != wire.Outcome_OUTCOME_NOT_STARTED {
		run.Started = at(100)
	}
	return reportIn(wire.Phase_PHASE_ENDED, run)
}

func going(t *testing.T) *rig {
	r := promised(t)
	r.until(98)
	r.report(a, ready(a))
	r.expect("")
	r.report(b, ready(b))
	r.expect("a go 1.1, b go 1.1")
	return r
}

func started(t *testing.T) *rig {
	r := going(t)
	r.until(100)
	r.report(a, running(a, core.LeaseStep))
	r.expect("")
	r.report(b, running(b, core.LeaseStep))
	r.expect("a extend 40, b extend 40")
	return r
}
