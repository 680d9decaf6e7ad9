package e2e

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/lab/trace"
)

func TestEveryJobIsInTheQueueOrTheHistory(t *testing.T) {
	s := newSite(t)
	// SIGTERM does not end this one, so it still has its node when it is cancelled.
	lingering := s.submit(s.spec(1, time.Hour, stubborn)).Id
	s.read("pid")
	want := []uint64{lingering}
	for i := range 30 {
		spec := s.spec(2, time.Hour, []string{"sleep 0.05", "sleep 0.05"}[:1+i%2]...)
		want = append(want, s.submit(spec).Id)
	}
	slices.Sort(want)
	must(s.client.Cancel(s.ctx, lingering))(t)
	s.kill(ash, trace.Leader)

	var jobs []*tuttiv1.Summary
	s.eventually("all jobs to finish", func() bool {
		jobs = must(s.client.Jobs(s.ctx, client.Search{}))(t)
		byID := must(s.client.List(s.ctx, client.Filter{IDs: append([]uint64{999_001}, want...)}))(t)
		for _, listing := range [][]*tuttiv1.Summary{jobs, byID} {
			var got []uint64
			for _, job := range listing {
				got = append(got, job.Id)
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Fatalf("submitted %v, but found %v", want, got)
			}
		}
		return !slices.ContainsFunc(jobs, func(job *tuttiv1.Summary) bool { return job.Ended == 0 })
	})
	// longest has the longest run of an ordinary job, and of a workflow's piece.
	var longest [2]float64
	for _, summary := range jobs {
		if job := must(s.client.Get(s.ctx, summary.Id))(t); job.Attempt == 1 && job.Summary.Id != lingering {
			var used float64
			for _, run := range job.Runs {
				used += 2 * (run.Ended - run.Started)
				longest[len(job.Runs)-1] = max(longest[len(job.Runs)-1], run.Ended-run.Started)
			}
			// A piece starts with its last node, which may be after its script did.
			if used <= 0 || math.Abs(summary.NodeSeconds-used) > 0.001 {
				t.Errorf("the history has %v node-seconds for %v", summary.NodeSeconds, job)
			}
		}
	}
	if min(longest[0], longest[1]) < 0.05 {
		t.Errorf("scripts of 0.05 s are shown as lasting at most %v", longest)
	}
	later := client.Search{Since: float64(time.Now().Add(time.Hour).Unix()), ByRecorded: true}
	if jobs := must(s.client.History(s.ctx, later))(t); len(jobs) > 0 {
		t.Errorf("these have ended in the future: %v", jobs)
	}

	sh := newShell(t)
	sh.shows(sh.run(0, "history", "--me", "--dir", string(s.Folder)), `completed +ash:2\+birch:2`, `cancelled +ash:1`)
	sh.shows(sh.run(0, "usage", "--by", "user", "--dir", string(s.Folder)), s.client.User()+` +31 `)
}

func TestFairShareCountsAScriptsGraceAsTheHistoryDoes(t *testing.T) {
	s := newSite(t)
	job := s.finish(s.submit(s.stepSpec(2*time.Second, stubborn)).Id, tuttiv1.State_STATE_TIMEOUT)
	charged, nodes := job.Summary.NodeSeconds, float64(job.Spec.Pieces[0].Nodes)
	if charged < 6.5*nodes {
		t.Errorf("%v node-seconds leave out the grace of %v", charged, job)
	}
	standings := must(s.client.Share(s.ctx, job.Spec.Pieces[0].Cluster, job.Summary.User))(t)
	if len(standings) != 1 || math.Abs(standings[0].Usage/charged-1) > 0.01 {
		t.Errorf("the history has %v node-seconds, and fair-share %v", charged, standings)
	}
}

func TestAdjoiningPeriodsHaveAJobOnceThoughItsEndIsHeardLate(t *testing.T) {
	s, sh := newSiteFrom(t, machines("2m")), newShell(t)
	id := s.submit(s.spec(1, time.Hour, signs+"until [ -e end ]; do sleep 0.1; done")).Id
	script := s.machineOf(0)
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	resume := must(s.Pause(script.agent))(t)
	s.exitOf(script)
	cut := time.Now().Add(2 * time.Second).Truncate(time.Second)
	time.Sleep(time.Until(cut.Add(time.Second)))
	report := func(bound string) string {
		return sh.run(0, "history", "--json", "--dir", string(s.Folder), bound, cut.Format("2006-01-02T15:04:05"))
	}
	before := report("--until")
	check(t, resume())
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	if again, after := report("--until"), report("--since"); again != before || strings.Count(before+after, `"node_hours"`) != 1 {
		t.Errorf("the first period had %s, and then %s, and the second has %s", before, again, after)
	}
}
