//go:build slurm

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/slurmlocal"
)

// untidyProfile takes longer than a start allows, and sets all that a plain sbatch would pass on.
const untidyProfile = `echo Loading modules.; sleep 6
export PATH=$HOME/bin:$PATH TMPDIR=$HOME SBATCH_ACCOUNT=ocean PROJECT=profile SQUEUE_STATES=PD SLURM_LABELIO=1
umask 027; ulimit -S -s 4321; [ ! -e .profile ] || export MODEL=v2
[ -z "$TUTTI_RUN" ] || export HELPER=$(setsid sh -c 'sleep 600 >/dev/null 2>&1 & echo $!')
`

// untidyCommands are wrappers, each of which prints a banner. That of sbatch wants a variable of the profile's, and squeue
// does as the real one while its machine cannot look users up.
var untidyCommands = map[string]string{
	"sbatch": `[ -n "$PROJECT" ] || { echo 'Choose a project.' >&2; exit 1; }; printf '%s\n' ----- 'This is Ash 2' -----`,
	"squeue": `case "$*" in *--user=*) [ ! -e ~/no-directory ] || { echo yes >~/complained; echo 'squeue: error: Invalid user: 5' >&2; exit; }; echo Be patient.;; esac`,
	"sinfo":  "echo Be patient.", "scontrol": "", "scancel": "", "srun": "",
}

// untidyCentre reaches ash through ssh, with all that is wrong there at once. Birch is tidy.
func (n *network) untidyCentre() *bridgedSite {
	check(n, slurmlocal.CheckLogin())
	s, text := emptyBridgedSite(n.T), "name = 'mine'\n"
	for group, settings := range map[int][]string{ash: {"Prolog=/bin/true"}, birch: nil} {
		name := []string{ash: "ash", birch: "birch"}[group]
		hosts := func(daemon string) (string, []string) { return n.host(name + "/" + daemon) }
		c := must(slurmlocal.StartOn(n.Context(), hosts, name, 2, append(settings, slurmlocal.LoginNode)...))(n)
		n.Cleanup(func() { check(n, c.Stop()) })
		s.slurms[group] = c
	}
	home := s.slurms[ash].Home()
	check(n, os.Mkdir(home+"/bin", 0o755))
	for name, first := range untidyCommands {
		check(n, os.WriteFile(filepath.Join(home, "bin", name), fmt.Appendf(nil, "#!/bin/sh\n%s\nexec %s/%s \"$@\"\n", first, slurmlocal.Commands, name), 0o755))
	}
	check(n, os.WriteFile(home+"/.profile", append(must(os.ReadFile(home+"/.profile"))(n), untidyProfile...), 0o644))
	s.up(text + s.slurms[ash].LoginTable() + s.slurms[birch].LoginTable())
	return s
}

func TestBridgeRunsAWorkflowAtAnUntidyCentre(t *testing.T) {
	n := newNetwork(t)
	if n == nil {
		return
	}
	s := n.untidyCentre()
	const script = `echo $(date +%s.%N) $TUTTI_START >> runs
echo $SLURM_JOB_ACCOUNT $TMPDIR $PROJECT $(umask) $(ulimit -s) $MODEL > setting; echo $HELPER > helper
while [ ! -e enough ]; do sleep 0.1; done`
	spec := s.spec(2, 10*time.Minute, script, script)
	for _, piece := range spec.Pieces {
		piece.Script.Dir, piece.Script.Env = "$HOME/$SLASH", []string{"PROJECT=named", "SLASH=/"}
	}
	id := s.submit(spec).Id
	if got, want := s.atHome(ash, "setting"), "ocean /home/games named 0027 4321 v2"; got != want {
		t.Errorf("the script has %q, want %q", got, want)
	}
	var began, agreed float64
	must(fmt.Sscan(s.atHome(ash, "runs"), &began, &agreed))(t)
	s.within("the script's start", timeOf(agreed), timeOf(began), startWindow)
	s.eventually("Slurm to have the piece's own limit", func() bool {
		return regexp.MustCompile(`^1[12]:00$`).MatchString(s.slurm(ash, "squeue", "--noheader", "--format=%l"))
	})

	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	s.touchAtHome(ash, "no-directory")
	other := s.submit(s.spec(1, time.Minute, "true", "true")).Id // Slurm is then asked at once.
	s.atHome(ash, "complained")
	s.awaitWarning("ash", "cannot look up the account")
	check(t, os.Remove(s.slurms[ash].Home()+"/no-directory"))
	s.touchAtHome(ash, "enough")
	s.touchAtHome(birch, "enough")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.finish(other, tuttiv1.State_STATE_COMPLETED)
	s.eventually("the end of what its profile started", func() bool {
		env, _ := os.ReadFile("/proc/" + s.atHome(ash, "helper") + "/environ") // It should be gone.
		return !strings.Contains(string(env), "MODEL=v2")
	})
	if runs := s.atHome(ash, "runs") + s.atHome(birch, "runs"); strings.Contains(runs, "\n") {
		t.Errorf("it ran at %q", runs)
	}
}
