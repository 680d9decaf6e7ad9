package watchdog

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

const (
	failingLast   = "[ -f none ] && . ./none"
	failingMiddle = "cd /no/such/folder; echo went on"
	// telltale is a script that says what its start-up files have left it.
	telltale = `echo "script $# $1 $- ${BASH_ENV-none} ${READ-}"; trap; echo "path $PATH"; false; echo went on; exit 3`
)

// startUps are what a profile may do once it has set PATH afresh, and what the file of BASH_ENV may do.
var startUps = []string{
	":", failingLast, failingMiddle, "return 4", "exit 5", "set +e", "if then", ": $UNSET",
	"set -e", "set -e; " + failingLast, "set -e; " + failingMiddle, "set -u; : $UNSET", "set -r", "set -o posix",
	"trap 'echo trapped' ERR; " + failingLast, "readonly PATH", "readonly BASH_ENV", "export BASH_ENV=$HOME/modules",
}

// A shellCase is a script's #! line, its profile, and the name and contents of its BASH_ENV.
type shellCase struct{ line, profile, envName, envFile string }

func (c shellCase) say(t *testing.T, home, commands string) string {
	text, file := "#!"+c.line+"\n"+telltale+"\n", filepath.Join(home, "script")
	profile := "PATH=/usr/bin:/bin\n" + c.profile + "\n"
	hook := `READ="$READ ${BASH_SOURCE##*/}"; echo "hook $- $BASH_ENV $PATH"` + "\n" + c.envFile + "\n"
	for name, text := range map[string]string{"script": text, ".profile": profile, ".zprofile": profile, "hook": hook, `it's "odd"`: hook, "modules": "READ=modules"} {
		if err := os.WriteFile(filepath.Join(home, name), []byte(text), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	env := []string{"HOME=" + home, "PATH=/usr/bin:/bin", "READ="}
	if c.envName != "" {
		env = append(env, "BASH_ENV="+c.envName)
	}
	if commands != "" {
		var err error
		if env, err = outlastProfile(file, text, commands, env); err != nil {
			t.Fatal(err)
		}
	}
	program := interpreter(text)
	cmd := exec.Command(program[0], slices.Concat(program[1:], []string{file, "argument"})...)
	cmd.Env, cmd.Dir, cmd.SysProcAttr = env, home, &syscall.SysProcAttr{Setsid: true}
	said, err := cmd.Output()
	return fmt.Sprint(string(said), err)
}

// check compares a script under Tutti with the same one under its shell alone. Only the head of PATH may differ.
func (c shellCase) check(t *testing.T, home string) {
	const commands = "/o'hare"
	want, got, s := c.say(t, home, ""), c.say(t, home, commands), shellOf(interpreter("#!"+c.line))
	// A restricted shell runs no first line, and these profiles keep it from reading the hook too.
	unserved := s.isRestricted() && slices.Contains([]string{"set -u; : $UNSET", "set -o posix", "export BASH_ENV=$HOME/modules"}, c.profile)
	if unserved || c.profile == "set -r" || c.profile == "readonly BASH_ENV" {
		// Nothing can give BASH_ENV back, so the hook's name shows in place of the user's.
		got = strings.NewReplacer(home+"/script.env", cmp.Or(c.envName, "none"), "script.env", "hook").Replace(got)
	}
	if strings.ReplaceAll(got, commands+":", "") != want {
		t.Errorf("%q: it said\n%s\nand alone\n%s", c, got, want)
	}
	if unserved || c.profile == "set -r" || c.profile == "readonly PATH" || !s.isLogin() {
		return
	}
	for line := range strings.Lines(got) {
		if strings.Contains(line, "/usr/bin:/bin") && !strings.Contains(line, " "+commands+":/usr/bin:/bin") {
			t.Errorf("%q: Slurm's commands are not first in %q", c, line)
		}
	}
}

// shellCases has every profile for a line. In full, it has every file of BASH_ENV too, and every way to name one.
func shellCases(line string, full bool) (cases []shellCase) {
	for _, profile := range startUps {
		cases = append(cases, shellCase{line, profile, "", ""}, shellCase{line, profile, "$HOME/hook", ":"})
	}
	if !full {
		return cases
	}
	for _, file := range startUps[1:] {
		for _, profile := range []string{":", "set -e", "set -u", "trap 'echo trapped' ERR"} {
			cases = append(cases, shellCase{line, profile, "$HOME/hook", file})
		}
	}
	for _, name := range []string{"hook", "~/hook", "~+/hook", "~nobody-here/hook", "${HOME}/none", "$UNSET", "/", "true", "$(echo hook)", `it's "odd"`} {
		cases = append(cases, shellCase{line, ":", name, ":"}, shellCase{line, "set -e", name, failingLast})
	}
	return cases
}

func TestAScriptRunsAsUnderItsShellAloneButForItsPath(t *testing.T) {
	usual := []string{"-l", "-le", "-leu"}
	for name, options := range map[string][]string{
		"bash":    append([]string{"-e", "-lu", "-lr", "-ler", "-lp", "-li", "--login -o errexit", "-l -o posix"}, usual...),
		"bash sh": usual, "dash": usual, "zsh": usual, "ksh": usual, "mksh": usual,
	} {
		for _, option := range options {
			t.Run(name+" "+option, func(t *testing.T) {
				t.Parallel()
				program, alias, _ := strings.Cut(name, " ")
				path, err := exec.LookPath(program)
				if err != nil {
					t.Skip(err)
				}
				home := t.TempDir()
				link := filepath.Join(home, cmp.Or(alias, program))
				if err := os.Symlink(path, link); err != nil {
					t.Fatal(err)
				}
				for _, c := range shellCases("/usr/bin/env -S "+link+" "+option, name == "bash" && slices.Contains([]string{"-l", "-leu", "-ler"}, option)) {
					c.check(t, home)
				}
			})
		}
	}
}
