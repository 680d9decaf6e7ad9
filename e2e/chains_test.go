package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

func TestSingletonsTakeTurnsAcrossClustersAndLeaders(t *testing.T) {
	s := newSite(t)
	run := s.slurmShell()
	// The lock fails one that overlaps another.
	submit := func(label, options string) uint64 {
		out, _ := run(fmt.Sprintf(`sbatch --parsable -t 5 %s --wrap 'mkdir lock || exit 1; echo %s >> order; %s; rmdir lock'`, options, label, untilEnd))
		return must(s.client.Resolve(s.ctx, strings.TrimSpace(out)))(t)
	}
	submit("plain", "-J model -p ash")
	submit("second", "-J model -p birch -d singleton")
	dropped := submit("dropped", "-J model -p ash -d singleton")
	submit("task", "-J model -p ash -d singleton -a 1-2")
	last := submit("last", "-J model -p birch -d singleton")
	if _, code := run("sbatch --wait -t 5 -J other -p birch -d singleton --wrap true"); code != 0 {
		t.Errorf("a singleton with another name gave %d", code)
	}
	s.read("order")
	must(s.client.Cancel(s.ctx, dropped))(t)
	s.kill(parent, trace.Leader)
	s.touch("end")
	s.finish(last, tuttiv1.State_STATE_COMPLETED)
	if order := s.read("order"); order != "plain\nsecond\ntask\ntask\nlast" {
		t.Errorf("they ran in the order %q", order)
	}
}

func TestEachTaskFollowsItsCounterpartOnAnotherCluster(t *testing.T) {
	s := newSite(t)
	first := s.spec(1, time.Minute, `case $SLURM_ARRAY_TASK_ID in 2) `+untilEnd+`;; 4) exit 1;; esac`)
	first.Array = &tuttiv1.Array{Indices: "2,4,6"}
	second := s.spec(1, time.Minute, "echo $SLURM_ARRAY_TASK_ID >> followed")
	second.Pieces[0].Cluster, second.Array = "birch", &tuttiv1.Array{Indices: "2,4,5,6", Throttle: 1}
	second.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_CORR, Job: s.submit(first).Id}}
	id := s.submit(second).Id
	if got := s.read("followed"); got != "6" {
		t.Errorf("these followed while task 2 ran: %q", got)
	}
	s.kill(birch, trace.Leader)
	s.touch("end")
	// Task 5 has no counterpart, so it waits for the whole array, which fails.
	s.finish(id, tuttiv1.State_STATE_CANCELLED)
	if got := s.read("followed"); got != "6\n2" {
		t.Errorf("these followed: %q", got)
	}
}

func TestAChainGoesOnFromASecondTryAtASegment(t *testing.T) {
	s := newSite(t)
	run := s.slurmShell()
	segment := func(script string, pieces int, after uint64) uint64 {
		spec := s.spec(1, time.Minute, slices.Repeat([]string{script}, pieces)...)
		if spec.KeepWaiting = true; after != 0 {
			spec.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: after}}
		}
		return s.submit(spec).Id
	}
	for _, pieces := range []int{1, 2} {
		failed := segment("exit 1", 1, 0)
		next := segment("true", pieces, failed)
		last := segment("true", 1, next)
		s.eventually("the next segment to be stuck", func() bool {
			reason, _ := run(fmt.Sprint("squeue -h -o %r -j ", next))
			return strings.HasPrefix(reason, "DependencyNeverSatisfied")
		})
		s.wantFrom(s.visitor("after", "--to", last, next), 2, "cannot end before it does")
		s.wantFrom(s.visitor("after", "--to", last+1000000, next), 4, "no job")
		s.wantFrom(s.visitor("after", "--credential", must(s.IssueUser(fmt.Sprint("stranger", pieces), false))(t), "--to", "none", next), 3, "only its owner")
		again := segment(fmt.Sprintf("until [ -e end-%d ]; do sleep 0.05; done", pieces), 2, 0)
		if _, code := run(fmt.Sprintf("scontrol update JobId=%d Dependency=afterok:%d", next, again)); code != 0 {
			t.Fatalf("scontrol exited with %d", code)
		}
		restart := s.kill(int(next%1000), trace.Leader)
		s.wantFrom(s.visitor("show", next), 0, fmt.Sprint("it waits for afterok:", again))
		check(t, restart())
		s.touch(fmt.Sprint("end-", pieces))
		s.finish(last, tuttiv1.State_STATE_COMPLETED)
		job := s.finish(next, tuttiv1.State_STATE_COMPLETED)
		if job.Spec.After[0].Job != again || job.Summary.Start < s.finish(again, tuttiv1.State_STATE_COMPLETED).Ended-1 {
			t.Errorf("the next segment was %v", job)
		}
		s.wantFrom(s.visitor("after", "--to", "none", next), 1, "too late")
	}
}

func TestASingletonWaitsForACancelledNamesakeToStop(t *testing.T) {
	s := newSite(t)
	old := s.spec(1, time.Minute, "trap '' TERM; echo old >> order; "+untilEnd+"; echo saved >> order")
	old.Name, old.Grace = "model", new(60.0)
	next := s.spec(1, time.Minute, "echo new >> order")
	next.Name, next.After = "model", []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_SINGLETON}}
	cancelled := s.submit(old).Id
	s.read("order")
	must(s.client.Cancel(s.ctx, cancelled))(t)
	job := s.submit(next)
	if job.Cause != tuttiv1.Cause_CAUSE_DEPENDENCY {
		t.Errorf("it does not wait: %v", job)
	}
	s.touch("end")
	if s.finish(job.Id, tuttiv1.State_STATE_COMPLETED); s.read("order") != "old\nsaved\nnew" {
		t.Errorf("they wrote %q", s.read("order"))
	}
}

func TestACircleIsRefusedThroughASingletonOrAnArray(t *testing.T) {
	s := newSite(t)
	s.wantTyped(`submit="tutti submit -q -M ash -t 1m --command true"
		first=$($submit --hold --name chain --after singleton) && again=$($submit --name chain --after singleton) &&
		tutti after --to $again $first; echo singleton $?
		array=$($submit --hold --array 1-2) && report=$($submit --after $array) &&
		tutti after --to $report ${array}_2; echo task $?
		tutti after --to ${array}_1 ${array}_2; echo sibling $?
		tutti exec $array -- true`, "singleton 2", "task 2", "sibling 0", "name one task")
}

func TestACircleIsRefusedThroughATask(t *testing.T) {
	s := newSite(t)
	s.wantTyped(`submit="tutti submit -q -M ash -t 1m --command true --hold"
		array=$($submit -a 1-2) && job=$($submit) && tutti after --to $job ${array}_1 &&
		tutti after --to $array $job; echo whole $?
		tutti after --to ${array}_2 $job; echo sibling $?
		first=$($submit -a 1-3) && second=$($submit -a 1-2 --after aftercorr:$first) && third=$($submit -a 1-2 --after aftercorr:$second) &&
		tutti after --to ${third}_1 ${first}_1; echo counterpart $?
		tutti after --to $third ${first}_1; echo followers $?
		tutti after --to $third ${first}_3; echo unfollowed $?
		tutti after --to ${third}_2 ${first}_1; echo other $?`, "whole 2", "sibling 0", "counterpart 2", "followers 2", "unfollowed 0", "other 0")
}

func TestNoCircleIsSeenThroughWhatATaskNoLongerWaitsFor(t *testing.T) {
	s := newSite(t)
	s.wantTyped(`submit="tutti submit -q -M ash -t 1m --command true --hold"
		first=$($submit -a 1-10000) && second=$($submit -a 2-10000 --after aftercorr:$first) &&
		tutti after --to $second $($submit); echo large $?
		tutti after --to none ${second}_2 && tutti after --to ${second}_2 ${first}_2; echo cleared $?
		tutti cancel ${second}_3 && tutti after --to afterany:$second ${first}_3; echo cancelled $?
		job=$($submit) && array=$($submit -a 1-2 --after $job) && tutti cancel ${array}_1 &&
		tutti after --to afterany:${array}_1 $job; echo ended $?`, "large 0", "cleared 0", "cancelled 0", "ended 0")
}

func TestNewDependenciesReplaceAllOfAnArrays(t *testing.T) {
	sh, _ := newOperatedSite(t, smallSite)
	submit := func(flags string) string {
		return strings.TrimSpace(sh.run(0, strings.Fields("submit -q -M ash -t 1m --runtime 0.01s "+flags)...))
	}
	old, next := submit("--hold -a 1-300"), submit("--hold")
	array := submit("-a 1-300 --after aftercorr:" + old + ",afterok:" + next)
	sh.run(0, "after", "--to", "afterok:"+old, array+"_1")
	sh.run(0, "after", "--to", "afterok:"+next, array)
	sh.run(0, "cancel", old)
	sh.run(0, "release", next)
	sh.run(0, "wait", array)
}

func TestScontrolChangesADependencyAndALimitTogether(t *testing.T) {
	s := newSite(t)
	out, code := s.slurmShell()(`id=$(sbatch --parsable -p ash -d afterok:$(sbatch --parsable -p ash --hold job.sh) job.sh) &&
scontrol update JobId=$id Dependency= TimeLimit=+20 && squeue -h -j $id -o '%l %E'`)
	if out != "30:00 (null)\n" || code != 0 {
		t.Errorf("it exited with %d and said %q", code, out)
	}
}

func TestAPromisedWorkflowTakesALimitWithADependency(t *testing.T) {
	s := newSite(t)
	first := s.running(s.spec(1, time.Hour, untilEnd)).Summary.Id
	id := s.promise(s.spec(1, time.Minute, "true", "true"), 2*time.Minute).Id
	s.says(0, "scontrol", "update", fmt.Sprint("JobId=", id), fmt.Sprint("Dependency=afterok:", first), "TimeLimit=10")
	if job := must(s.client.Get(s.ctx, id))(t).Summary; job.Limit != 600 || job.Cause != tuttiv1.Cause_CAUSE_DEPENDENCY {
		t.Errorf("it is %v", job)
	}
}
