package child

import (
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

// keyedSpec is a job of a day on the nodes with GPUs.
func keyedSpec(env ...string) *tuttiv1.JobSpec {
	script := &tuttiv1.Script{Text: "run", Dir: "/work", Env: append([]string{"CASE=1", "HOSTNAME=a01"}, env...)}
	return &tuttiv1.JobSpec{Key: "k", Limit: 86400, Held: true, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1, Gpus: 2, Script: script}}}
}

// A submitted is the answer to a submission.
type submitted struct {
	id  uint64
	err error
}

func (r *rig) send(c *core.Call, request *tuttiv1.SubmitRequest) *submitted {
	result := &submitted{}
	c.User, c.Request, c.Done = "ann", request, func(build func() proto.Message, err error) {
		if result.err = err; err == nil {
			result.id = build().(*tuttiv1.SubmitResponse).Job.GetId()
		}
	}
	r.Serve(c)
	r.settle()
	return result
}

func (r *rig) sendSpec(s *tuttiv1.JobSpec) *submitted {
	return r.send(&core.Call{}, &tuttiv1.SubmitRequest{Spec: s})
}

func TestARetryFindsItsJobAfterAnyEditOfTheSite(t *testing.T) {
	const physics, biology = "[[account]]\nname = \"physics\"\nusers = [\"ann\"]\n", "[[account]]\nname = \"biology\"\nusers = [\"ann\"]\n"
	for name, edited := range map[string]string{
		"a lower limit":   rigSite + physics + "[policy]\nmax_limit = \"1h\"\n",
		"another account": rigSite + biology,
		"no account":      rigSite,
		"no GPUs":         strings.Replace(rigSite, "gpus = 2", "features = [\"old\"]", 1) + physics,
	} {
		for _, account := range []string{"", "physics"} {
			r, job := rigOf(t, rigSite+physics), func() *tuttiv1.JobSpec { s := keyedSpec(); s.Account = account; return s }
			first := r.sendSpec(job())
			s, err := site.Parse("edited.toml", []byte(edited))
			if err != nil {
				t.Fatal(err)
			}
			r.lead(s)
			other := job()
			other.Pieces[0].Script.Text = "other"
			if again := r.sendSpec(job()); first.id == 0 || again.id != first.id || r.sendSpec(other).err == nil {
				t.Errorf("with %s and the account %q, %v was followed by %v, or another job was taken for it", name, account, first, again)
			}
		}
	}
}

func TestAFullDiskRefusesOnlyNewJobs(t *testing.T) {
	r, full, other := newRig(t), connect.NewError(connect.CodeResourceExhausted, "full"), keyedSpec()
	other.Key = "other"
	first := r.sendSpec(keyedSpec())
	again, fresh := r.send(&core.Call{NoRoom: full}, &tuttiv1.SubmitRequest{Spec: keyedSpec()}), r.send(&core.Call{NoRoom: full}, &tuttiv1.SubmitRequest{Spec: other})
	if again.id != first.id || connect.CodeOf(fresh.err) != connect.CodeResourceExhausted {
		t.Errorf("a retry got %v, and a new job %v", again, fresh)
	}
}

func TestAJobIsKnownByItsOriginAndRecallMakesNone(t *testing.T) {
	r := newRig(t)
	ask := func(s *tuttiv1.JobSpec, origin uint64, recall bool) *submitted {
		return r.send(&core.Call{}, &tuttiv1.SubmitRequest{Spec: s, Origin: origin, Recall: recall})
	}
	if none := ask(keyedSpec(), 7, true); connect.CodeOf(none.err) != connect.CodeNotFound {
		t.Errorf("an unused key gave %v", none)
	}
	first, later := ask(keyedSpec(), 7, false), keyedSpec()
	later.Begin, later.Limit = zero.Seconds()+7200, 60
	for _, again := range []*submitted{ask(later, 7, false), ask(&tuttiv1.JobSpec{Key: "k"}, 7, true), ask(keyedSpec(), 8, false)} {
		if again.id != first.id {
			t.Errorf("%v was followed by %v", first, again)
		}
	}
	if other := ask(later, 8, true); connect.CodeOf(other.err) != connect.CodeAlreadyExists {
		t.Errorf("another job with the key gave %v", other)
	}
}

func TestAKeyCountsTheUsersVariablesAndNotTheRuns(t *testing.T) {
	r := newRig(t)
	first := r.sendSpec(keyedSpec())
	if again := r.sendSpec(keyedSpec("HOSTNAME=a02", "TUTTI_ATTEMPT=2", "CUDA_VISIBLE_DEVICES=1")); again.id != first.id {
		t.Errorf("a retry from another node got %v", again)
	}
	for _, other := range []string{"CASE=2", "TUTTI_CASE=2"} {
		if r.sendSpec(keyedSpec(other)).err == nil {
			t.Errorf("one with %s was taken for the first job", other)
		}
	}
}

func TestABatchKeepsItsOrderWhileADependencyIsLookedFor(t *testing.T) {
	for _, answered := range []bool{true, false} {
		r, batch := newRig(t), &core.Call{}
		var results []*submitted
		for i := range 300 {
			s := spec("ann", 1, 60, 60)
			if s.Held = i > 1; i%100 == 0 {
				s = after(s, 5000)
			}
			results = append(results, r.send(&core.Call{Batch: batch}, &tuttiv1.SubmitRequest{Spec: s}))
		}
		if answered {
			r.answerProbes()
		}
		r.until(1.5)
		if answered {
			r.want(results[0].id, "running", 0)
		}
		var last uint64
		for i, result := range results {
			if !answered && i%100 == 0 && connect.CodeOf(result.err) == connect.CodeUnavailable {
				continue
			} else if result.id <= last {
				t.Fatalf("answered %v: submission %d got %v after %d", answered, i, result, last)
			}
			last = result.id
		}
	}
}

// answerProbes says of every job that it has completed, until no probe is left. It returns how many there were.
func (r *rig) answerProbes() (count int) {
	for ; ; count++ {
		i := slices.IndexFunc(r.heard, func(m *wire.ToParent) bool { return m.GetJobNews().GetProbe() != nil })
		if i < 0 {
			return count
		}
		answer := proto.CloneOf(r.heard[i].GetJobNews().Probe)
		answer.Answered, answer.Last = true, 9_000_000
		for _, id := range answer.About {
			answer.Ends = append(answer.Ends, &wire.JobNews_End{Job: id, State: tuttiv1.State_STATE_COMPLETED})
		}
		r.tellProbe(answer)
	}
}

func (r *rig) tellProbe(answer *wire.JobNews_Probe) {
	r.tell(&wire.ToChild{Body: &wire.ToChild_JobNews{JobNews: &wire.JobNews{Probe: answer}}})
}

func TestAJobWhoseDependencyEndedElsewhereLongAgoIsNotPassed(t *testing.T) {
	r, batch := newRig(t), &core.Call{}
	r.tellProbe(&wire.JobNews_Probe{From: 1, Job: 5000, Answered: true, Last: 9_000_000})
	for n := range uint64(500) {
		r.send(&core.Call{Batch: batch}, &tuttiv1.SubmitRequest{Spec: after(spec("ann", 16, 60, 60), 5000+1000*n)})
	}
	r.send(&core.Call{Batch: batch}, &tuttiv1.SubmitRequest{Spec: spec("ann", 16, 60, 60)})
	if probes := r.answerProbes(); probes > 2 {
		t.Errorf("the batch took %d probes", probes)
	}
	r.until(1)
	r.want(1001, "running", 0)
}

func TestADependentOfAKnownJobIsTakenWhileItsSchedulerIsSilent(t *testing.T) {
	r := newRig(t)
	r.tellProbe(&wire.JobNews_Probe{From: 1, Job: 5000, Answered: true, Last: 5000})
	result := r.send(&core.Call{}, &tuttiv1.SubmitRequest{Spec: after(spec("ann", 16, 60, 60), 5000)})
	if r.until(1.5); result.id == 0 {
		t.Errorf("it got %v", result)
	}
}

func TestAKeyThatIsTooOldToJudgeIsRefusedAndNamesItsJob(t *testing.T) {
	r, later := newRig(t), keyedSpec()
	first := r.sendSpec(keyedSpec())
	r.host.Put(core.TextKey('K', "ann", "k"), &rows.UsedKey{Job: first.id})
	later.Begin = zero.Seconds() + 7200
	for _, repeat := range []*tuttiv1.JobSpec{later, keyedSpec()} {
		if got := r.sendSpec(repeat); got.err == nil || !strings.Contains(got.err.Error(), "job 1001, and an older version") {
			t.Errorf("%v got %v", repeat, got)
		}
	}
}
