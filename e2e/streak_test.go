package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
)

// newSiteWithOnlyABadNodeFree has two users' jobs on the others, until the file done is touched. Submit's jobs fail on that node alone.
func newSiteWithOnlyABadNodeFree(t *testing.T) (s *site, submit func(count int, user string) []uint64) {
	s = newSiteWithBadNode(t, 2, withoutMount)
	check(t, os.Chmod(filepath.Dir(s.work), 0o755))
	check(t, os.Chmod(s.work, 0o777))
	s.touch("input")
	submit = func(count int, user string) (ids []uint64) {
		for range count {
			spec := s.spec(1, time.Minute, "test -e input")
			spec.User = user
			ids = append(ids, s.submit(spec).Id)
		}
		return ids
	}
	for _, user := range []string{"root", "nobody", "root"} {
		spec := s.spec(1, 3*time.Minute, awaitFile("done"))
		spec.User, spec.Pieces[0].Exclude = user, "ash2"
		s.running(spec)
	}
	return s, submit
}

func TestANodeThatFailsSeveralUsersScriptsInARowIsTakenOut(t *testing.T) {
	s, submit := newSiteWithOnlyABadNodeFree(t)
	for _, id := range submit(4, "nobody") {
		s.finish(id, tuttiv1.State_STATE_FAILED)
	}
	s.awaitDrains()
	ids := submit(12, "root")
	s.eventually("a drain", func() bool { return s.drainsOfAsh() != nil })
	s.wantDrained("ash2", "job after job")
	s.touch("done")
	s.finish(ids[len(ids)-1], tuttiv1.State_STATE_COMPLETED)
}

func TestANodeThatFailsOneUsersScriptsInARowIsTakenOut(t *testing.T) {
	s, submit := newSiteWithOnlyABadNodeFree(t)
	last := s.await(submit(20, "nobody")[19], "a drain, or its end", func(job *tuttiv1.Job) bool { return job.Ended != 0 || s.drainsOfAsh() != nil })
	var wrong error
	if last.Summary.State == tuttiv1.State_STATE_FAILED {
		wrong = errors.New("it failed 20 jobs, and is in service")
	}
	knownbug.Expect(t, "A node can fail one user's jobs in a row", wrong)
}

func TestAnArrayShunsTheOneNodeOnWhichItsTasksFail(t *testing.T) {
	s := newSiteWithBadNode(t, 2, withoutMount)
	s.touch("input")
	spec := s.spec(1, time.Minute, "test -e input && sleep 1 && echo task >> done")
	spec.Array = &tuttiv1.Array{Indices: "1-60"}
	s.await(s.submit(spec).Id, "its end", func(job *tuttiv1.Job) bool { return job.Ended != 0 })
	if done := strings.Count(s.read("done"), "task"); done < 48 {
		t.Errorf("only %d of its 60 tasks were done", done)
	}
	s.awaitDrains()
	s.finish(s.submit(s.spec(4, time.Minute, "true")).Id, tuttiv1.State_STATE_COMPLETED)
}

func TestAnArrayWithBadInputsShunsNoNodeForLong(t *testing.T) {
	s := newSiteFrom(t, machinesSite)
	spec := s.spec(1, time.Hour, "case $TUTTI_ARRAY_INDEX in 1) sleep 600;; 40) echo yes > reached;; *) sleep 0.3; exit 1;; esac")
	spec.Array = &tuttiv1.Array{Indices: "1-40"}
	s.submit(spec)
	s.read("reached")
}

func TestScriptsThatFailEverywhereTakeNoNodeOut(t *testing.T) {
	s := newSiteWithBadNode(t, 1, "unshare -m") // None is bad, but only root can run two users' scripts.
	submit := func(user, exclude, script string) uint64 {
		spec := s.spec(1, 3*time.Minute, script)
		spec.User, spec.Pieces[0].Exclude, spec.Pieces[0].Script.Dir, spec.Pieces[0].Script.Output = user, exclude, "/", os.DevNull
		return s.submit(spec).Id
	}
	submit("root", "ash[2-4]", "sleep 180")
	s.finish(submit("root", "ash[3-4]", "false"), tuttiv1.State_STATE_FAILED)
	s.finish(submit("nobody", "ash2", "false"), tuttiv1.State_STATE_FAILED)
	for range 5 {
		s.finish(submit("nobody", "ash[3-4]", "false"), tuttiv1.State_STATE_FAILED)
	}
	if drains := s.drainsOfAsh(); drains != nil {
		t.Errorf("the drains are %q", drains)
	}
}

func TestAnArrayShunsTwoNodesOnWhichItsTasksFail(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{"both in use": "", "one excluded": "--exclude=ash4"} {
		t.Run(name, func(t *testing.T) {
			s := newSiteFrom(t, machinesSite)
			id := must(strconv.ParseUint(s.typed("sbatch --parsable -p ash -N1 --exclusive -t 10 --array=1-40 "+options+
				" --wrap 'case $SLURMD_NODENAME in ash[34]) sleep 0.2; exit 1;; esac; sleep 2; echo task >> done'"), 10, 64))(t)
			s.await(id, "its end", func(job *tuttiv1.Job) bool { return job.Ended != 0 })
			if done := strings.Count(s.read("done"), "task"); done < 20 {
				t.Errorf("only %d of its 40 tasks were done", done)
			}
		})
	}
}
