package watchdog

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"tutti/internal/contract/wire"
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
			r := newRig(t, "#!"+line+"\necho ${PATH%%:*} ${0##*/} $1 $(greet) ${HOOKED-} >said; exit 3")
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

func TestOtherLoginShellsKeepSlurmsCommands(t *testing.T) {
	for _, line := range []string{"bash -li", "bash -lp", "bash -l --", "zsh -l", "zsh", "ksh -l", "mksh -l", "fish"} {
		t.Run(line, func(t *testing.T) {
			name, options, _ := strings.Cut(line, " ")
			shell, err := exec.LookPath(name)
			if err != nil {
				t.Skip(err)
			}
			if strings.Contains(options, " ") || name == "zsh" {
				shell = "/usr/bin/env -S " + shell
			}
			r := newRig(t, "#!"+shell+" "+options+"\nprintenv PATH >said\n")
			r.scripts.Links, r.order.Task.Script.Env = "/o'hare!s", []string{"HOME=" + r.work, "XDG_CONFIG_HOME=" + r.work}
			if err := os.Mkdir(r.work+"/fish", 0o755); err != nil {
				t.Fatal(err)
			}
			r.write(".profile", "PATH=/usr/bin:/bin")
			r.write(".zshenv", "PATH=/usr/bin:/bin")
			r.write(".zprofile", "PATH=/usr/bin:/bin")
			r.write("fish/config.fish", "set -gx PATH /usr/bin /bin")
			if r.run(wire.Outcome_OUTCOME_COMPLETED); !strings.HasPrefix(r.file("said"), "/o'hare!s/plain:") {
				t.Errorf("its path is %q: %s", r.file("said"), r.file("tutti-1001.out"))
			}
		})
	}
}

func TestALoginShKeepsSlurmsCommandsWhicheverShellItIs(t *testing.T) {
	for _, name := range []string{"dash", "bash"} {
		t.Run(name, func(t *testing.T) {
			shell, err := exec.LookPath(name)
			if err != nil {
				t.Skip(err)
			}
			r := newRig(t, "")
			if err := os.Symlink(shell, r.work+"/sh"); err != nil {
				t.Fatal(err)
			}
			r.scripts.Links, r.order.Task.Script.Env = "/links", []string{"HOME=" + r.work}
			r.order.Task.Script.Text = "#!" + r.work + "/sh -el\necho $PATH >said"
			r.write(".profile", "PATH=/usr/bin:/bin")
			if r.run(wire.Outcome_OUTCOME_COMPLETED); r.file("said") != "/links/plain:/usr/bin:/bin\n" {
				t.Errorf("its path is %q", r.file("said"))
			}
		})
	}
}

func TestALoginScriptFindsItselfUnchanged(t *testing.T) {
	const text = "#!/bin/bash -lx\n[ $1 ] && exit 7; echo $LINENO >line; cp $0 copy; $0 again\n"
	r := newRig(t, text)
	r.scripts.Links, r.order.Task.Script.Env = "/links", []string{"HOME=" + r.work}
	if end := r.run(wire.Outcome_OUTCOME_FAILED); end.ExitCode != 7 || r.file("copy") != text || r.file("line") != "2\n" {
		t.Errorf("it exited with %d, and found %q, at line %s", end.ExitCode, r.file("copy"), r.file("line"))
	}
}

func TestAStrictProfileCostsALoginScriptNoMoreThanItMust(t *testing.T) {
	for _, line := range []string{"/bin/bash -l", "/bin/bash -leu", "/bin/sh -l"} {
		for profile, want := range map[string]string{"readonly PATH": "/usr/bin", "set -u; : $UNSET": "/links/plain"} {
			if strings.HasSuffix(profile, "$UNSET") && line == "/bin/sh -l" {
				continue // That shell gives up its script too.
			}
			t.Run(line+" "+profile, func(t *testing.T) {
				r := newRig(t, "#!"+line+"\necho ${PATH%%:*} >said")
				r.scripts.Links, r.order.Task.Script.Env = "/links", []string{"HOME=" + r.work}
				r.write(".profile", "PATH=/usr/bin:/bin\n"+profile)
				if r.run(wire.Outcome_OUTCOME_COMPLETED); r.file("said") != want+"\n" {
					t.Errorf("its path begins with %q", r.file("said"))
				}
			})
		}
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

func TestSetEInBashEnvEndsALoginBash(t *testing.T) {
	for _, line := range []string{"/bin/bash -l", "/bin/bash -le", "/usr/bin/env -S bash -l -o errexit"} {
		t.Run(line, func(t *testing.T) {
			r := newRig(t, "#!"+line+"\ntrue")
			r.scripts.Links, r.order.Task.Script.Env = "/links", []string{"HOME=" + r.work, "BASH_ENV=$HOME/hook"}
			r.write("hook", "set -e; cd /no/such/folder; true")
			r.run(wire.Outcome_OUTCOME_FAILED)
		})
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

func TestOnlyAScriptThatItsShellReadsIsGivenAFirstLine(t *testing.T) {
	for line, want := range map[string]*dialect{
		"/usr/bin/env -S bash -l -euo pipefail": &bourne, "/usr/bin/env fish": &fish, "/bin/bash": nil, "/bin/tcsh": nil, "/usr/bin/env": nil,
		`/usr/bin/env -S bash -lc 'python3 "$0"'`: nil, "/bin/zsh /opt/runner": nil, "/bin/bash -lr": nil, "/usr/bin/python3 -l": nil,
	} {
		if got := shellOf(interpreter("#!" + line)).dialect(); got != want {
			t.Errorf("%s is given %v", line, got)
		}
	}
}

func TestAProfileThatRestrictsItsShellEndsNoScript(t *testing.T) {
	r := newRig(t, "#!/bin/bash -le\necho ran")
	r.scripts.Links, r.order.Task.Script.Env = "/links", []string{"HOME=" + r.work}
	r.write(".profile", "set -r")
	if r.run(wire.Outcome_OUTCOME_COMPLETED); r.file("tutti-1001.out") != "ran\n" {
		t.Errorf("it said %q", r.file("tutti-1001.out"))
	}
}

func TestALoginBashHasSlurmsCommandsBeforeItReadsBashEnvOrIsRestricted(t *testing.T) {
	for line, want := range map[string]string{"-l": "/links/plain:/bin $HOME/hook /links/plain:/bin\n", "-lr": "none /links/plain:/bin\n"} {
		t.Run(line, func(t *testing.T) {
			r := newRig(t, "#!/bin/bash "+line+"\necho ${SEEN-} ${BASH_ENV-none} $PATH")
			r.scripts.Links, r.order.Task.Script.Env = "/links", []string{"HOME=" + r.work}
			if line == "-l" {
				r.order.Task.Script.Env = append(r.order.Task.Script.Env, "BASH_ENV=$HOME/hook")
			}
			r.write(".profile", "PATH=/bin")
			r.write("hook", "SEEN=$PATH")
			if r.run(wire.Outcome_OUTCOME_COMPLETED); r.file("tutti-1001.out") != want {
				t.Errorf("it said %q", r.file("tutti-1001.out"))
			}
		})
	}
}
