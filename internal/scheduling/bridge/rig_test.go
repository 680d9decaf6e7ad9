package bridge

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/text/hostlist"
)

var parent = core.Peer{Group: core.ParentGroup}

const zero = core.Time(1_800_000_000 * time.Second)

func at(seconds float64) core.Time { return zero.Add(core.DurationOf(seconds)) }

// A stillSlurm changes only as the bridge or the test changes it.
type stillSlurm struct {
	state Scan
	// refusal is what Reserve returns, and pulseRefusal what KeepAlive does.
	refusal, pulseRefusal error
	// vetoes has a plug-in refuse every user's job.
	vetoes bool
	// dislikes, if it is set, is asked first about every job.
	dislikes func(Submission) error
	// aliveUntil is the time in the pulse.
	aliveUntil core.Time
	// away has it answer no scan, and lingers has a job that it cancels stay on its nodes.
	away, lingers bool
	// mostJobs, unless it is zero, is how many a user may have.
	mostJobs int
	// longest, unless it is zero, is the limit beyond which it refuses a job.
	longest time.Duration
	// did lists the changes that it was asked for, but for the pulse and probes.
	did []string
}

func (s *stillSlurm) Scan(map[JobID]string, ...string) (*Scan, error) {
	if s.away {
		return nil, errors.New("unable to contact slurm controller")
	}
	scan := s.state
	scan.Nodes, scan.Jobs, scan.Reservations = slices.Clone(s.state.Nodes), slices.Clone(s.state.Jobs), slices.Clone(s.state.Reservations)
	return &scan, nil
}

func (s *stillSlurm) AnyNodeOut() (bool, error) {
	return slices.ContainsFunc(s.state.Nodes, Node.Out), nil
}

func (s *stillSlurm) Reserve(r Reservation, _ string) error {
	if s.refusal != nil {
		return s.refusal
	}
	names, _ := hostlist.Expand(r.Names)
	for _, name := range names {
		r.Nodes = append(r.Nodes, int32(name[1]-'0'))
	}
	s.state.Reservations = append(s.state.Reservations, r)
	s.did = append(s.did, fmt.Sprintf("reserve %s %s from %g", r.Label, r.Names, r.From.Sub(zero).Seconds()))
	return nil
}

func (s *stillSlurm) Narrow(string, string) error { return errors.ErrUnsupported }

func (s *stillSlurm) Unreserve(label string) error {
	s.state.Reservations = slices.DeleteFunc(s.state.Reservations, func(r Reservation) bool { return r.Label == label })
	s.did = append(s.did, "unreserve "+label)
	return nil
}

// probePriority is that of every probe.
const probePriority = 100

func (s *stillSlurm) Submit(job Submission) error {
	if s.vetoes && job.User != "" {
		return ErrVetoed
	}
	if s.dislikes != nil && s.dislikes(job) != nil {
		return s.dislikes(job)
	}
	others := slices.DeleteFunc(slices.Clone(s.state.Jobs), func(j Job) bool { return j.User != job.User || j.State == Over })
	if s.mostJobs != 0 && len(others) >= s.mostJobs {
		return ErrTooManyJobs
	} else if s.longest != 0 && job.Limit > s.longest {
		return Refusal("too long")
	}
	s.state.Jobs = append(s.state.Jobs, Job{ID: uint64(9000 + len(s.state.Jobs)), Label: job.Label, User: job.User, Priority: probePriority})
	if job.Ticket != nil {
		s.did = append(s.did, "submit "+job.Label)
	}
	return nil
}

func (s *stillSlurm) job(id uint64) *Job {
	return &s.state.Jobs[slices.IndexFunc(s.state.Jobs, func(j Job) bool { return j.ID == id })]
}

func (s *stillSlurm) Cancel(j *Job) error {
	if s.job(j.ID).State = Over; j.Label != Pulse && !strings.HasPrefix(j.Label, "rank") {
		s.did = append(s.did, fmt.Sprint("cancel ", j.ID))
	}
	if s.lingers {
		s.job(j.ID).State = Completing
	} else {
		s.job(j.ID).Verdict = wire.Outcome_OUTCOME_CANCELLED
	}
	return nil
}

func (s *stillSlurm) Prolong(j *Job, end core.Time) error {
	s.job(j.ID).End, s.did = end, append(s.did, fmt.Sprint("prolong ", j.ID))
	return nil
}

func (s *stillSlurm) KeepAlive(until core.Time, _ Submission) error {
	if s.pulseRefusal != nil {
		return s.pulseRefusal
	}
	s.aliveUntil = until
	if !slices.ContainsFunc(s.state.Jobs, func(j Job) bool { return j.Label == Pulse && j.State != Over }) {
		return s.Submit(Submission{Label: Pulse})
	}
	return nil
}

// A rig plays the parent and Slurm, which has the nodes n0 to n3.
type rig struct {
	*testing.T
	*Bridge
	env   *coretest.Env
	slurm *stillSlurm
	heard []*wire.ToParent
}

func newRig(t *testing.T, jobs ...Job) *rig {
	s, err := site.Parse("site.toml", []byte("name = 'x'\n[[cluster]]\nname = 'a'\n[cluster.slurm]\nconf = '/slurm.conf'"))
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{T: t, env: coretest.NewEnv(zero), slurm: &stillSlurm{state: Scan{
		Settings: Settings{LeadTime: 75 * time.Second, Overrun: time.Minute, Cycle: 30 * time.Second, ByArrival: true},
		Classes:  []site.Class{{Count: 4, CPUs: 1}}, Nodes: []Node{{Name: "n0"}, {Name: "n1"}, {Name: "n2"}, {Name: "n3"}}, Jobs: jobs,
	}}}
	r.Bridge = New(r.env, s, 1, r.slurm)
	r.Start()
	r.Connected(parent)
	r.until(0)
	return r
}

func running(id uint64, until float64, nodes ...int32) Job {
	return Job{ID: id, State: Running, End: at(until), Nodes: nodes}
}

// pending is a job that came before any workflow, and that backfill has planned if it has nodes.
func pending(id uint64, size int, limit, start float64, nodes ...int32) Job {
	j := Job{ID: id, State: Queued, Priority: 1000 - int64(id), Count: 1, Size: size, Submitted: at(-100), Limit: core.DurationOf(limit), Nodes: nodes}
	if nodes != nil {
		j.Start = at(start)
	}
	return j
}

func (r *rig) until(seconds float64) {
	for next := r.env.Settle(r.Bridge); r.env.Time < at(seconds); next = r.env.Settle(r.Bridge) {
		r.env.Time = min(next, at(seconds))
	}
	for _, sent := range r.env.Drain() {
		r.heard = append(r.heard, sent.Message.GetToParent())
	}
}

func (r *rig) say(m *wire.ToChild) {
	r.Receive(parent, &wire.Message{Body: &wire.Message_ToChild{ToChild: m}})
	r.until(r.env.Time.Sub(zero).Seconds())
}

// last returns the latest message of a kind, or nil.
func last[M comparable](r *rig, get func(*wire.ToParent) M) (found M) {
	var none M
	for _, m := range r.heard {
		if get(m) != none {
			found = get(m)
		}
	}
	return found
}

func (r *rig) report() *wire.Report { return last(r, (*wire.ToParent).GetReport) }

// partOf asks for some nodes for a minute.
func partOf(job uint64, nodes int32) *wire.Part {
	return &wire.Part{Job: job, User: "ann", Submitted: int64(zero), Limit: int64(time.Minute), Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: nodes}}}
}

func (r *rig) quote(part *wire.Part) *wire.Quote {
	r.say(&wire.ToChild{Body: &wire.ToChild_Ask{Ask: &wire.Ask{Part: part}}})
	return last(r, (*wire.ToParent).GetQuote)
}

func (r *rig) wantQuote(part *wire.Part, turn bool, start float64) {
	r.Helper()
	if q := r.quote(part); q.Turn != turn || core.Time(q.Estimate) != at(start) {
		r.Errorf("the turn is %v, at %v (%s); want %v, at %g s", q.Turn, core.Time(q.Estimate).Sub(zero), q.Reason, turn, start)
	}
}

func (r *rig) hold(part *wire.Part, start float64) bool {
	r.say(&wire.ToChild{Body: &wire.ToChild_Hold{Hold: &wire.Hold{Part: part, Attempt: 1, Revision: 1, Start: int64(at(start)), Tasks: []*wire.Task{{}}}}})
	return last(r, (*wire.ToParent).GetHeld).GetOk()
}

func (r *rig) commit(part *wire.Part, start float64) {
	r.Helper()
	if r.wantQuote(part, true, start); !r.hold(part, start) {
		r.Fatal("the hold was refused")
	}
	r.say(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: part.Job, Attempt: 1, Revision: 1}}})
}

// wantDone checks what Slurm has been asked for since the last call.
func (r *rig) wantDone(want string) {
	r.Helper()
	if got := strings.Join(r.slurm.did, ", "); got != want {
		r.Errorf("Slurm was asked to\n  %s\nwant\n  %s", got, want)
	}
	r.slurm.did = nil
}
