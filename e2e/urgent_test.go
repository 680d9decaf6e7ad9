package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

const beamline = "[[account]]\nname = 'beamline'\nopen = true\nurgent_node_hours = 1\n"

// submitter returns what runs a command that prints a job's id first.
func (s *site) submitter() func(command string) uint64 {
	shell := s.slurmShell()
	return func(command string) (id uint64) {
		s.Helper()
		out, code := shell(fmt.Sprintf("tutti() { %s \"$@\"; }; %s", must(os.Executable())(s), command))
		if _, err := fmt.Sscanf(out, "%d", &id); code != 0 || err != nil {
			s.Fatalf("%s gave %d, %q", command, code, out)
		}
		return id
	}
}

func TestTheUrgentExamplePreemptsScriptsThatThenResume(t *testing.T) {
	s := newSiteFrom(t, smallSite+beamline)
	submit, chain := s.submitter(), must(filepath.Abs("../examples/chain.sh"))(t)
	victims := map[string]uint64{
		"ash.out":   submit("tutti submit --quiet -M ash -N 4 --preemptible --grace 30s -o ash.out " + chain + " 12"),
		"birch.out": submit("sbatch --parsable -M birch -N 3 --preemptible --grace 30s -o birch.out " + chain + " 12"),
	}
	bystander := submit("sbatch --parsable -M birch -t 5 --wrap 'until [ -e over ]; do sleep 0.1; done'")
	for out := range victims {
		s.awaitText(out, "segment 1 ")
	}

	text := strings.NewReplacer("basalt", "ash", "corvid", "birch").Replace(string(must(os.ReadFile("../examples/urgent.toml"))(t)))
	job := s.finish(submit("tutti submit --quiet --account beamline "+writeFile(t, "urgent.toml", text)), tuttiv1.State_STATE_COMPLETED)
	s.startedWithin(job, 2*startWindow) // Its victims leave within a second, and it does not wait out their grace.

	s.touch("over")
	if job := s.finish(bystander, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 {
		t.Errorf("the bystander ended as %v", job)
	}
	for out, id := range victims {
		job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
		if text := s.read(out); !strings.HasSuffix(text, "the sum is 78") || strings.Count(text, "after step 0") != 1 || job.Attempt != 2 {
			t.Errorf("a victim wrote %q: %v", text, job)
		}
	}
}

func (s *site) startedWithin(job *tuttiv1.Job, limit time.Duration) {
	s.Helper()
	at := func(seconds float64) time.Time { return time.UnixMilli(int64(1000 * seconds)) }
	s.within("the urgent start", at(job.Summary.Submitted), at(job.Summary.Start), limit)
}

func TestAVictimWorkflowHasItsWholeGraceEverywhereThoughALeaderDies(t *testing.T) {
	t.Parallel()
	const grace = 12 * time.Second
	const script = `[ -n "$SLURM_RESTART_COUNT" ] && exec cat saved-0 saved-1
trap 'echo > told-$TUTTI_PIECE; sleep 10; echo > saved-$TUTTI_PIECE' TERM; echo > up-$TUTTI_PIECE
while :; do sleep 0.1; done`
	for name, group := range map[string]int{"the parent's": parent, "the cluster's": ash} {
		t.Run(name, func(t *testing.T) {
			s := newSiteFrom(t, smallSite+beamline)
			spec := s.spec(4, 10*time.Minute, script, script)
			spec.Preemptible, spec.Grace = true, new(grace.Seconds())
			victim := s.submit(spec).Id
			s.read("up-0")
			s.read("up-1")
			s.await(victim, "its start", inState(tuttiv1.State_STATE_RUNNING))

			urgent := s.submitter()("sbatch --parsable --urgent -A beamline -M ash -N 2 -t 1 --wrap true")
			s.read("told-0")
			s.kill(group, trace.Leader)
			s.startedWithin(s.finish(urgent, tuttiv1.State_STATE_COMPLETED), grace+2*startWindow)
			s.finish(victim, tuttiv1.State_STATE_COMPLETED)
		})
	}
}

func TestUrgencyIsRefusedWithAReason(t *testing.T) {
	s := newSiteFrom(t, smallSite+beamline)
	shell := s.slurmShell()
	for flags, reason := range map[string]string{
		"--urgent -t 1":                           "needs an account",
		"--urgent -A beamline -N 4 -t 16":         "would pass its right of 1 ",
		"--urgent -A beamline -a 1-7 -t 10":       "would pass its right of 1 ",
		"--urgent -A beamline -t 1 --preemptible": "both urgent and preemptible",
		"--preemptible --no-requeue":              "cannot have no_requeue",
	} {
		if out, code := shell("sbatch -M ash --wrap true " + flags + " 2>&1"); code == 0 || !strings.Contains(out, reason) {
			t.Errorf("%s gave %d: %s", flags, code, out)
		}
	}
}
