package e2e

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

func TestAcknowledgedJobsSurviveKillOfAnyScheduler(t *testing.T) {
	s := newSite(t)
	var ids []uint64
	acknowledge := func() {
		onAsh, onBirch := s.spec(1, time.Hour, "true"), s.spec(1, time.Hour, "true")
		onBirch.Pieces[0].Cluster = "birch"
		for _, spec := range []*tuttiv1.JobSpec{onAsh, onBirch, s.spec(1, time.Hour, "true", "true")} {
			spec.Begin = float64(time.Now().Add(time.Hour).Unix())
			ids = append(ids, s.submit(spec).Id)
		}
	}
	allThere := func() {
		var listed []uint64
		for _, job := range must(s.client.List(s.ctx, client.Filter{}))(t) {
			listed = append(listed, job.Id)
		}
		if slices.Sort(listed); !slices.Equal(listed, slices.Sorted(slices.Values(ids))) {
			t.Fatalf("acknowledged %v, but listed %v", ids, listed)
		}
	}
	for _, group := range []int{parent, ash, birch} {
		for _, who := range []string{trace.Leader, trace.Follower, trace.AllReplicas} {
			acknowledge()
			restart := s.kill(group, who)
			if who != trace.AllReplicas {
				allThere()
			}
			check(t, restart())
			check(t, s.AwaitReady(s.ctx))
			allThere()
		}
	}
}

func TestPieceIsKilledWhenItsPartnersClusterIsLostAtT(t *testing.T) {
	s := newSite(t)
	firstTime := "[ $TUTTI_ATTEMPT = 1 ] || exit 0; "
	promise := s.promise(s.spec(4, 10*time.Minute, firstTime+stubborn, firstTime+"sleep 600"), 4*time.Second)
	s.awaitGo()
	restart := s.kill(birch, trace.WholeCluster)
	s.within("the death of the lone piece", timeOf(promise.Start), s.deathOfStubborn(), aloneLimit)

	brief, cancel := context.WithTimeout(s.ctx, 2*time.Second)
	defer cancel()
	if job, err := s.client.Get(brief, promise.Id); !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "birch") {
		t.Errorf("with birch lost, the status is %v, %v", job, err)
	}
	s.finish(s.submit(s.spec(4, time.Minute, "true")).Id, tuttiv1.State_STATE_COMPLETED)

	check(t, restart())
	if job := s.finish(promise.Id, tuttiv1.State_STATE_COMPLETED); job.Attempt < 2 {
		t.Errorf("job = %v", job)
	}
}

func TestHoldsAreReleasedAfterTheParentIsGone(t *testing.T) {
	s := newSite(t)
	promise := s.promise(s.spec(4, time.Hour, "true", "true"), 10*time.Minute)
	var blocked []uint64
	for _, cluster := range s.Config.Clusters {
		spec := s.spec(4, time.Hour, "true")
		spec.Pieces[0].Cluster = cluster.Name
		blocked = append(blocked, s.submit(spec).Id)
	}
	lost := time.Now()
	restart := s.kill(parent, trace.AllReplicas)
	for _, id := range blocked {
		started := timeOf(s.finish(id, tuttiv1.State_STATE_COMPLETED).Runs[0].Started)
		s.within("the release of the hold", lost, started, aloneLimit)
		if started.Sub(lost) < core.LinkLease/2 {
			t.Errorf("job %d was not kept waiting by the hold", id)
		}
	}
	check(t, restart())
	s.await(promise.Id, "a new promise", func(job *tuttiv1.Job) bool {
		return job.Attempt == 2 && job.Summary.State == tuttiv1.State_STATE_PROMISED
	})
}

func TestRetryAfterALostReplyMakesOneJob(t *testing.T) {
	s := newSite(t)
	for group, scripts := range [][]string{{"echo ran >> workflow", "true"}, {"echo ran >> ordinary"}} {
		spec := s.spec(1, time.Minute, scripts...)
		spec.Key = s.Config.GroupName(group)
		s.client.Clusters(s.ctx)
		// A paused leader reads the request only after its client has given up.
		resume := must(s.Pause(must(s.Leader(s.ctx, group))(t)))(t)
		brief, cancel := context.WithTimeout(s.ctx, 100*time.Millisecond)
		_, err := s.client.SubmitFrom(brief, spec, 0) // That spends none of its time in looking for the key.
		cancel()
		if !errors.Is(err, client.ErrUnknown) {
			t.Fatalf("error = %v", err)
		}
		check(t, resume())
		id := s.submit(spec).Id
		s.finish(id, tuttiv1.State_STATE_COMPLETED)
		s.kill(group, trace.Leader)
		if again := s.submit(spec); again.Id != id || id != core.JobID(group, jobspec.FirstLongNumber) {
			t.Errorf("one key made jobs %d and %d", id, again.Id)
		}
	}
	if workflow, ordinary := s.read("workflow"), s.read("ordinary"); workflow != "ran" || ordinary != "ran" {
		t.Errorf("the scripts wrote %q and %q", workflow, ordinary)
	}
}

// A leader that is this new does not hand over, so only its followers can carry the start.
func TestLeaderThatKeepsOnlyItsFollowersCostsNoStart(t *testing.T) {
	t.Parallel()
	for name, group := range map[string]int{"parent": parent, "cluster": ash} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			promise := s.promise(s.spec(4, time.Minute, "echo $TUTTI_ATTEMPT >> ash", "echo $TUTTI_ATTEMPT >> birch"), 4*time.Second)
			heal := must(s.Strand(must(s.Leader(s.ctx, group))(t)))(t)
			if onAsh, onBirch := s.read("ash"), s.read("birch"); onAsh != "1" || onBirch != "1" {
				t.Errorf("the scripts ran in attempts %q and %q", onAsh, onBirch)
			}
			check(t, heal())
			if job := s.finish(promise.Id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 {
				t.Errorf("job = %v", job)
			}
		})
	}
}
