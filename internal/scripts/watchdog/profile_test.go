package watchdog

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

func TestSlurmsCommandsComeFirstAfterAnyLoginShellsProfile(t *testing.T) {
	for line, shell := range map[string]string{
		"/bin/bash -l": "bash", "/bin/bash --login": "bash", "/bin/bash -leu": "bash", "/usr/bin/env -S bash -l": "bash",
		"/bin/dash -l": "dash", "/bin/dash -el": "dash", "/usr/bin/env -S dash -l": "dash",
	} {
		t.Run(line, func(t *testing.T) {
			if _, err := exec.LookPath(shell); err != nil {
				t.Skip(err)
			}
			r := newRig(t, "#!"+line+"\necho ${PATH%%:*} ${0##*/} $1 $(greet) ${TUTTI_LINKS-} ${HOOKED-} >said; exit 3")
			r.scripts.Links = "/links"
			r.order.Task.Script.Env, r.order.Task.Script.Args = []string{"HOME=" + r.work}, []string{"argument"}
			for _, name := range []string{".profile"} {
				r.write(name, "PATH=/usr/bin:/bin; greet() { echo hello; }; export BASH_ENV=$HOME/modules")
			}
			r.write("modules", "HOOKED=hooked; PATH=/modules:$PATH")
			end, want := r.run(wire.Outcome_OUTCOME_FAILED), "/links/plain script argument hello"+map[string]string{"bash": " hooked"}[shell]
			if got := strings.TrimSpace(r.file("said")); got != want || end.ExitCode != 3 {
				t.Errorf("it said %q, and exited with %d: %s", got, end.ExitCode, r.file("tutti-1001.out"))
			}
		})
	}
}

func TestAScriptThatSetsItsPathKeepsSlurmsCommands(t *testing.T) {
	r := newRig(t, "#!/bin/sh\nPATH=/usr/bin:/bin; command -v srun >found; true")
	r.scripts.Links = t.TempDir()
	if err := jobenv.LinkCommands(r.scripts.Links, nil); err != nil {
		t.Fatal(err)
	}
	r.run(wire.Outcome_OUTCOME_COMPLETED)
	var wrong error
	if !strings.HasPrefix(r.file("found"), r.scripts.Links) {
		wrong = errors.New("its srun is another, or none")
	}
	knownbug.Expect(t, "another srun ahead of Tutti's", wrong)
}

func TestOtherLoginShellsKeepSlurmsCommands(t *testing.T) {
	for _, line := range []string{"/bin/bash -li", "/bin/bash -lp", "/usr/bin/env -S bash -l --", "/usr/bin/env -S zsh -l"} {
		t.Run(line, func(t *testing.T) {
			if _, err := exec.LookPath("zsh"); err != nil && strings.Contains(line, "zsh") {
				t.Skip(err)
			}
			r := newRig(t, "#!"+line+"\necho $PATH >said")
			r.scripts.Links, r.order.Task.Script.Env = "/links", []string{"HOME=" + r.work}
			for _, name := range []string{".profile", ".zprofile"} {
				r.write(name, "PATH=/usr/bin:/bin")
			}
			var wrong error
			if r.run(wire.Outcome_OUTCOME_COMPLETED); !strings.HasPrefix(r.file("said"), "/links") {
				wrong = errors.New("its path is " + r.file("said"))
			}
			knownbug.Expect(t, "another srun ahead of Tutti's", wrong)
		})
	}
}

func TestOnlyTheOwnerLearnsWhichInterpreterIsMissing(t *testing.T) {
	const path = "/secret/project/python"
	r := newRig(t, "#!"+path+"\n")
	if end := r.run(wire.Outcome_OUTCOME_FAILED); strings.Contains(end.Detail, path) || !strings.Contains(end.Detail, "interpreter") {
		t.Errorf("everyone is told %q", end.Detail)
	}
	if output := r.file("tutti-1001.out"); !strings.Contains(output, path) {
		t.Errorf("the output is %q", output)
	}
}

// These cannot be given Slurm's commands after their profiles without changing how they run.
func TestOtherLoginShellsRunTheirScriptsAsTheyWould(t *testing.T) {
	for line, script := range map[string]string{
		"/bin/bash -li":            "greet >said",
		"/bin/bash -lp":            "(return 0 2>/dev/null) || greet >said",
		"/usr/bin/env -S sh -l --": "greet >said",
		"/usr/bin/env -S zsh -l":   "[[ $ZSH_EVAL_CONTEXT == toplevel ]] && greet >said",
	} {
		t.Run(line, func(t *testing.T) {
			if _, err := exec.LookPath("zsh"); err != nil && strings.Contains(line, "zsh") {
				t.Skip(err)
			}
			r := newRig(t, "#!"+line+"\n"+script)
			r.scripts.Links, r.order.Task.Script.Env = "/links", []string{"HOME=" + r.work}
			for _, name := range []string{".profile", ".zprofile"} {
				r.write(name, "greet() { echo hello; }")
			}
			if r.run(wire.Outcome_OUTCOME_COMPLETED); r.file("said") != "hello\n" {
				t.Errorf("it said %q", r.file("said"))
			}
		})
	}
}

func TestAProfileThatFailsLeavesSlurmsCommandsFirst(t *testing.T) {
	r := newRig(t, "#!/bin/bash -leu\n(echo ${PATH%%:*} >said); echo ${PATH%%:*} $- ${REST-} $(trap -p) >>said")
	r.scripts.Links, r.order.Task.Script.Env = "/links", []string{"HOME=" + r.work}
	r.write(".profile", "PATH=/usr/bin:/bin; LIBRARIES=/opt/lib:$LIBRARIES\nREST=read")
	if r.run(wire.Outcome_OUTCOME_COMPLETED); r.file("said") != "/links/plain\n/links/plain ehuB\n" {
		t.Errorf("it said %q", r.file("said"))
	}
}

func TestAProfileEndsAJobOnlyWhereBashWould(t *testing.T) {
	for profile, outcome := range map[string]wire.Outcome{
		"set -e; [ -f none ] && . none":            wire.Outcome_OUTCOME_COMPLETED,
		"trap 'exit 1' ERR; [ -f none ] && . none": wire.Outcome_OUTCOME_COMPLETED,
		"exit 1": wire.Outcome_OUTCOME_FAILED,
	} {
		for _, name := range []string{".profile", "hook"} {
			t.Run(name+" "+profile, func(t *testing.T) {
				r := newRig(t, "#!/bin/bash -l\ntrue")
				r.scripts.Links, r.order.Task.Script.Env = "/links", []string{"HOME=" + r.work, "BASH_ENV=$HOME/hook"}
				r.write(name, profile)
				r.run(outcome)
			})
		}
	}
}

// This is what /bin/sh is on many systems.
func TestBashUnderAnotherNameDoesNotSourceItsScript(t *testing.T) {
	r := newRig(t, "")
	if err := os.Symlink("/bin/bash", r.work+"/sh"); err != nil {
		t.Fatal(err)
	}
	r.scripts.Links, r.order.Task.Script.Text = "/links", "#!"+r.work+"/sh -l\n(return 0 2>/dev/null) || echo main >said"
	if r.run(wire.Outcome_OUTCOME_COMPLETED); r.file("said") != "main\n" {
		t.Errorf("it said %q", r.file("said"))
	}
}
