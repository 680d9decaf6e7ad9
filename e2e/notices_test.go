package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

// The program notes each notice as it begins. It then waits for as long as the file "stalled" is there.
const noticeProgram = `#!/bin/sh
cd "$(dirname "$0")"
printf '%s|%s|%s|%s\n' "$TUTTI_JOB_ID" "$TUTTI_EVENT" "$TUTTI_TO" "$TUTTI_SUBJECT" >> notices
printf '%s' "$TUTTI_TEXT" > "text-$TUTTI_JOB_ID"
while [ -e stalled ]; do sleep 0.1; done
`

func TestNoticesAreDeliveredThoughALeaderDies(t *testing.T) {
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, "notify"), []byte(noticeProgram), 0o700))
	s := newSiteFrom(t, smallSite+fmt.Sprintf("[notices]\nprogram = %q\nlimit = '1h'\nrecipients = ['*@example.org', 'bob']\n", filepath.Join(dir, "notify")))
	s.work = dir
	// sent waits until a job has had so many notices, and returns them without its id.
	sent := func(id uint64, count int) (notices []string) {
		t.Helper()
		s.eventually(fmt.Sprint(count, " notices of job ", id), func() bool {
			all, _ := os.ReadFile(filepath.Join(dir, "notices"))
			notices = nil
			for line := range strings.Lines(string(all)) {
				if rest, ok := strings.CutPrefix(line, fmt.Sprint(id, "|")); ok {
					notices = append(notices, strings.TrimSpace(rest))
				}
			}
			return len(notices) >= count
		})
		return notices
	}

	workflow := s.spec(1, time.Minute, "true", "true")
	workflow.Name, workflow.Notify, workflow.NotifyTo = "$(touch x) `id` %s", []string{"soon", "end"}, "ann@example.org,bob"
	id := s.submit(workflow).Id
	job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.eventually("the notice of its end", func() bool {
		return slices.Contains(sent(id, 2), fmt.Sprintf("completed|ann@example.org,bob|Job %d (%s) has completed", id, workflow.Name))
	})
	if first := sent(id, 2)[0]; !strings.HasPrefix(first, "soon|") || !job.Spec.FixedStart {
		t.Errorf("the first notice was %q, of the job %v", first, job.Spec)
	}

	ahead := func(notice time.Duration) uint64 {
		spec := s.spec(1, time.Minute, "true", "true")
		spec.Notify = []string{"soon"}
		return s.promise(spec, notice).Id
	}
	far, near := ahead(14*time.Minute), ahead(10*time.Minute+2*time.Second)
	if sent(near, 1); sent(far, 0) != nil {
		t.Error("a workflow was said to start soon, fourteen minutes ahead")
	}

	tasks := s.spec(1, time.Minute, "exit $((TUTTI_ARRAY_INDEX / 3))")
	tasks.Array, tasks.Notify = &tuttiv1.Array{Indices: "1-3"}, []string{"started", "failed"}
	s.touch("stalled")
	t.Cleanup(func() { _ = os.Remove(filepath.Join(dir, "stalled")) })
	array := s.submit(tasks).Id
	sent(array, 1)
	runs := must(filepath.Glob(filepath.Join(string(s.Folder), "processes", "ash-replica-*", "programs", "*")))(t)
	restart := s.kill(ash, "leader")
	// The stalled run outlives its leader, and would otherwise write its report while the test's folders are being removed.
	for _, run := range runs {
		check(t, os.RemoveAll(run))
	}
	notices := sent(array, 2)
	check(t, os.Remove(filepath.Join(dir, "stalled")))
	check(t, restart())
	if want := fmt.Sprintf("failed|%s|Job %d has failed", s.client.User(), array); !slices.Equal(slices.Compact(notices), []string{want}) {
		t.Errorf("the array's notices are %q", notices)
	}
	s.eventually("its counts", func() bool {
		return strings.Contains(s.read(fmt.Sprint("text-", array)), "tasks: 2 completed, 1 failed")
	})
	for task := range uint64(3) {
		if notices := sent(array+1000*(task+1), 0); notices != nil {
			t.Errorf("a task sent %q", notices)
		}
	}
}

func TestASiteWithNoProgramSaysThatItSendsNoNotice(t *testing.T) {
	s, sh := newSite(t), newShell(t)
	script := writeFile(t, "job.sh", "#!/bin/sh\n#SBATCH -M ash -t 1 --hold --mail-type=FAIL,BEGIN --mail-user=ann@example.org\n")
	if said := sh.run(0, "submit", script, "--dir", string(s.Folder)); !strings.Contains(said, "warning: no notice will be sent") {
		t.Errorf("it said %q", said)
	}
	for _, bad := range [][]string{{"--notify", "soon"}, {"--notify", "begun"}, {"--notify-to", "ann,-oQ/tmp"}, {"--notify-to", "|id"}} {
		sh.run(2, append([]string{"submit", script, "--dir", string(s.Folder)}, bad...)...)
	}
}

func TestAWorkflowWhoseStartIsGivenUpBeginsNoSoonerThanItsNoticeSaid(t *testing.T) {
	s := newSite(t)
	blocker := s.spec(4, 4*time.Minute, "sleep 1000")
	blocking := s.await(s.submit(blocker).Id, "its start", inState(tuttiv1.State_STATE_RUNNING)).Summary.Id
	spec := s.spec(4, time.Minute, "true", "true")
	spec.Notify = []string{"soon"}
	id := s.submit(spec).Id
	told := s.await(id, "a promise", inState(tuttiv1.State_STATE_PROMISED)).Summary.Start
	must(s.client.Cancel(s.ctx, blocking))(t)
	s.finish(blocking, tuttiv1.State_STATE_CANCELLED)
	for _, newLeader := range []bool{false, true} {
		check(t, s.client.Drain(s.ctx, "ash", &tuttiv1.DrainRequest{Nodes: "ash1", Reason: "for a moment"}))
		s.await(id, "the loss of its start", inState(tuttiv1.State_STATE_WAITING))
		if newLeader {
			check(t, s.kill(core.ParentGroup, "leader")())
		}
		check(t, s.client.Drain(s.ctx, "ash", &tuttiv1.DrainRequest{Nodes: "ash1", Resume: true}))
		again := s.await(id, "another start", func(job *tuttiv1.Job) bool { return job.Summary.State != tuttiv1.State_STATE_WAITING }).Summary
		if again.State != tuttiv1.State_STATE_PROMISED || again.Start < told {
			t.Fatalf("its owner was told of %f, and it is now %v", told, again)
		}
	}
}
