package watchdog

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/internal/contract/site"
)

var unlogged = slog.New(slog.DiscardHandler)

// install writes a program, in which $WORK is a folder of the test's. A file that this process had open
// for writing could be busy in one of its forks.
func install(t *testing.T, text string) (program site.Program, work string) {
	work = t.TempDir()
	path := filepath.Join(work, "program")
	if err := exec.Command("sh", "-c", `printf %s "$1" > "$0" && chmod 755 "$0"`, path, strings.ReplaceAll(text, "$WORK", work)).Run(); err != nil {
		t.Fatal(err)
	}
	return site.Program{Path: path, Limit: patience}, work
}

// pidIn waits for a program to write a process's id in a file.
func pidIn(t *testing.T, path string) int {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(killRetry) {
		text, _ := os.ReadFile(path)
		if pid, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
			return pid
		}
	}
	t.Fatalf("nothing was written in %s", path)
	return 0
}

func lives(pid int) bool {
	p, err := statOf(pid)
	return err == nil && !p.dead()
}

func TestAProgramsLastWords(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]string{
		"#!/bin/sh\necho all well":                                                "",
		"#!/bin/sh\necho $A $1; echo no /scratch >&2; echo; exit 3":               "told given | no /scratch (exit code 3)",
		"#!/bin/sh\nprintf '\\033[31mred\\033[0m\\a\\377\\r\\n'; exit 1":          "red ? (exit code 1)",
		"#!/bin/sh\nyes | head -c 50000000 | tr -d '\\n'; echo; echo end; exit 1": "end (exit code 1)",
		"#!/bin/sh\nkill -9 $$":                                                   "exit code 137",
		"#!/bin/sh\r\ntrue\r\n":                                                   "its lines end in CRLF",
		"\ufeff#!/bin/sh\ntrue\n":                                                 "it begins with a byte order mark",
		"true\n":                                                                  "it has no #! line",
		"#!/no/shell\n":                                                           "its interpreter is missing",
	} {
		program, work := install(t, text)
		got := RunProgram(work, program, unlogged, []string{"A=told", "PATH=/usr/bin:/bin"}, "given")
		if got = strings.TrimPrefix(got, "cannot start "+program.Path+": "); got != want {
			t.Errorf("%q gave %q, want %q", text, got, want)
		}
	}
	if got := lastWords([]byte(strings.Repeat("é", 1000)+"."), errors.New("so")); len(got) > longestWords+5 || !strings.HasPrefix(got, "é") {
		t.Errorf("a long line gave %q", got)
	}
}

func TestAProgramThatOthersCouldChangeIsNotRun(t *testing.T) {
	t.Parallel()
	program, work := install(t, "#!/bin/sh\n: > $WORK/ran")
	link := site.Program{Path: filepath.Join(t.TempDir(), "link"), Limit: patience}
	if err := os.Symlink(program.Path, link.Path); err != nil {
		t.Fatal(err)
	}
	for _, open := range []string{program.Path, work, filepath.Dir(link.Path)} {
		_ = os.Chmod(open, 0o777)
		if got := RunProgram(t.TempDir(), link, unlogged, nil); !strings.HasSuffix(got, "anyone may write "+open) || folder(work).has("ran") {
			t.Errorf("with %s open, it gave %q", open, got)
		}
		_ = os.Chmod(open, 0o755)
	}
	if got := RunProgram(t.TempDir(), link, unlogged, nil); got != "" || !folder(work).has("ran") {
		t.Errorf("once closed, it gave %q", got)
	}
}

func TestAHungProgramIsKilledWithAllThatItMade(t *testing.T) {
	t.Parallel()
	program, work := install(t, "#!/bin/sh\ntrap '' TERM\nsetsid -f sh -c 'echo $$ > $WORK/pid; exec sleep 600'\necho mounting; sleep 600")
	program.Limit = time.Second
	if got := RunProgram(work, program, unlogged, nil); got != "mounting (killed at its limit of 1s)" || lives(pidIn(t, work+"/pid")) {
		t.Errorf("it gave %q, or its daemon lives", got)
	}
}

func TestADaemonOutlivesTheProgramThatStartedIt(t *testing.T) {
	t.Parallel()
	program, work := install(t, "#!/bin/sh\nsetsid -f sh -c 'echo $$ > $WORK/pid; exec sleep 600'\nuntil [ -s $WORK/pid ]; do sleep 0.01; done")
	got, daemon := RunProgram(work, program, unlogged, nil), pidIn(t, work+"/pid")
	if got != "" || !lives(daemon) {
		t.Fatalf("it gave %q, or its daemon is gone", got)
	}
	_ = syscall.Kill(daemon, syscall.SIGKILL)
}

func TestAProgramDoesNotOutliveItsKeeper(t *testing.T) {
	t.Parallel()
	program, work := install(t, "#!/bin/sh\nsleep 600 & echo $! > $WORK/pid; kill -9 $PPID; wait")
	if got := RunProgram(work, program, unlogged, nil); !strings.Contains(got, "ended without a word") || lives(pidIn(t, work+"/pid")) {
		t.Errorf("it gave %q, or its child lives", got)
	}
}
