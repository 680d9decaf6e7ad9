package e2e

import (
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestAStepDoesNotEmptyAPartnersFileThatIsNamedForTheJob(t *testing.T) {
	s := newSite(t)
	const first = `srun -n1 -o out.%J echo one; srun -n1 -o res.%j echo three; touch done`
	const second = `until [ -e done ]; do sleep 0.1; done; srun -n1 -o out.%J echo two; srun -n1 -o res.%j echo four
		for word in old new; do srun -n1 --open-mode=truncate -o own.%j echo $word; srun -n1 -o own.plain echo $word; done; cat out.* res.* own.* | xargs`
	if got, want := s.outputOf(s.finish(s.submit(s.stepSpec(time.Minute, second, first)).Id, tuttiv1.State_STATE_COMPLETED)), "one two three four new new"; got != want {
		t.Errorf("it printed %q, want %q", got, want)
	}
}

func TestEachHetGroupsFilesHaveItsOwnID(t *testing.T) {
	newSite(t).wantPrinted(twoGroups, map[string]string{
		`srun -n1 -o part-%j echo first; srun --het-group=1 -n1 -o part-%j echo second; cat part-$SLURM_JOB_ID part-$SLURM_JOB_ID_HET_GROUP_1`: "first\nsecond",
	})
}

func TestSrunWithOnlyASizeOfTaskFillsWhatTheJobAskedFor(t *testing.T) {
	s := newSite(t)
	s.wantPrinted("-p ash -N2", map[string]string{`for size in '' -c2 -c3 -c9 '-c1 -N1' '-c2 -n3'; do srun $size echo 2>&1 | wc -l; done | xargs`: "2 4 2 2 4 3"})
	s.wantPrinted("-p ash -c2", map[string]string{`srun echo ran; srun -c2 echo ran 2>&1 | cut -c-13`: "ran\nsrun: warning\nran"})
}

func TestSubmitGivesEachJobItsOwnFileForAPattern(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	submit := func(word string) string {
		return strings.TrimSpace(sh.run(0, "submit", "-q", "--wait", "-M", "ash", "-t", "1m", "-D", s.work, "-o", "run-%j.log", "--command", "echo "+word))
	}
	first, second := submit("first"), submit("second")
	sh.shows(sh.run(0, "output", first), "first")
	sh.shows(s.read("run-"+second+".log"), "second")
}

func TestAnOutputNameWithAStrayPercentSignStaysText(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	for _, name := range []string{"10%noise.log", "my%20table.log", `50%\a.log`} {
		sh.run(0, "submit", "--wait", "-M", "ash", "-t", "1m", "-D", s.work, "-o", name, "--command", "echo kept")
		sh.shows(s.read(name), "kept")
	}
}
