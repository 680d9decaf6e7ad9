package watchdog

import (
	"crypto/rand"
	"errors"
	"net"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scripts/step"
)

func TestEnvironment(t *testing.T) {
	r := newRig(t, `tr '\0' '\n' </proc/$$/environ`)
	r.order.Lease, r.order.Task.Piece = int64(time.Hour), 1
	r.order.Setting.Meeting = &wire.Meeting{Leads: []string{"a", "b"}, Rendezvous: "word"}
	r.order.Task.Script.Env = []string{"MINE=x=y", "TUTTI_LEADS=stale", "HOME=/elsewhere"}
	end := r.run(wire.Outcome_OUTCOME_COMPLETED)
	if want := filepath.Join(r.work, "tutti-1001-1.out"); end.Output != want {
		t.Errorf("the output is in %s, want %s", end.Output, want)
	}
	got := slices.DeleteFunc(strings.Split(r.file("tutti-1001-1.out"), "\n"), func(entry string) bool {
		return entry == "" || strings.HasPrefix(entry, "TUTTI_RUN=") || strings.HasPrefix(entry, "SLURM")
	})
	me := r.order.Task.User
	want := []string{
		"ENVIRONMENT=BATCH", "HOME=/elsewhere", "HOSTNAME=b1", "LOGNAME=" + me, "MINE=x=y", "PATH=/usr/local/bin:/usr/bin:/bin", "PWD=" + r.work,
		"TUTTI_ATTEMPT=1", "TUTTI_CLUSTER=basalt", "TUTTI_JOB_ID=1001", "TUTTI_LEADS=a,b", "TUTTI_NODES=b[1-2]",
		"TUTTI_PIECE=1", "TUTTI_PORT=25518", "TUTTI_RENDEZVOUS=word", "TUTTI_START=1700000000.250", "USER=" + me, "TMPDIR=/tmp",
	}
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
}

func TestScriptsAsPeopleSaveThem(t *testing.T) {
	for name, text := range map[string]string{
		"plain":       "#!/bin/sh\necho hi\n",
		"no #!":       "echo hi",
		"windows":     "\ufeff#!/bin/sh\r\necho hi\r\n",
		"blank lines": "\n\n  #! /usr/bin/env  sh \necho hi >&2\n",
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, text)
			r.run(wire.Outcome_OUTCOME_COMPLETED)
			if got := r.file("tutti-1001.out"); got != "hi\n" {
				t.Errorf("the output is %q", got)
			}
		})
	}
}

func TestOnlyAFirstRunEmptiesTheOutput(t *testing.T) {
	r := newRig(t, "echo $TUTTI_ATTEMPT ${SLURM_RESTART_COUNT-none}")
	r.order.Task.Script.Output = "log"
	for _, c := range []struct {
		attempt, falseStarts uint32
		want                 string
	}{{2, 0, "2 1\n"}, {1, 0, "1 none\n"}, {2, 0, "1 none\n2 1\n"}, {3, 2, "1 none\n"}, {5, 3, "1 none\n2 1\n"}} {
		r.order.Share++
		r.order.Attempt, r.order.Task.FalseStarts, r.state = c.attempt, c.falseStarts, &wire.ShareState{}
		r.run(wire.Outcome_OUTCOME_COMPLETED)
		if got := r.file("log"); got != c.want {
			t.Errorf("%v: the output is %q", c, got)
		}
	}
}

func TestFilesAndArguments(t *testing.T) {
	r := newRig(t, `cat; printf '[%s]' "$@"; echo "$SLURM_JOB_ID $((SLURM_TASK_PID - $$))" >&2`)
	script := r.order.Task.Script
	r.order.Task.Name, script.Args = "../x", []string{"a b", "", "$HOME"}
	script.Input, script.Output, script.Error = "in%j", "%x.out", "logs/%N/%6j.err"
	script.Patterns, script.Append = true, true
	for name, text := range map[string]string{"in1001": "read ", ".._x.out": "kept "} {
		if err := os.WriteFile(filepath.Join(r.work, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	end := r.run(wire.Outcome_OUTCOME_COMPLETED)
	out, errs := r.file(".._x.out"), r.file("logs/b1/001001.err")
	if out != "kept read [a b][][$HOME]" || errs != "1001 0\n" || end.Output != filepath.Join(r.work, ".._x.out") {
		t.Errorf("the output in %s is %q, and the errors are %q", end.Output, out, errs)
	}
}

func TestLaunchFailuresNameTheirCause(t *testing.T) {
	for want, spoil := range map[string]func(*wire.Task){
		"cannot enter the working folder": func(task *wire.Task) { task.Script.Dir += "/missing" },
		"cannot open the output file":     func(task *wire.Task) { task.Script.Output = "missing/out" },
		"cannot open the error file":      func(task *wire.Task) { task.Script.Error = "missing/err" },
		"cannot open the input file":      func(task *wire.Task) { task.Script.Input = "missing" },
		"its first line: no such file":    func(task *wire.Task) { task.Script.Text = "#!/no/such/shell\n" },
	} {
		t.Run(want, func(t *testing.T) {
			r := newRig(t, "true")
			spoil(r.order.Task)
			if end := r.run(wire.Outcome_OUTCOME_FAILED); end.Ran || !strings.Contains(end.Detail, want) || strings.Contains(end.Detail, "/") {
				t.Errorf("got %v", end)
			}
		})
	}
}

func TestAHetjobsPieceWhosePortIsTakenSaysSo(t *testing.T) {
	r := newRig(t, "true")
	r.order.Task.Piece, r.order.Task.Script.Hetjob = 1, true
	r.order.Setting.Host = "127.0.0.1"
	r.order.Setting.Meeting = &wire.Meeting{Leads: []string{"127.0.0.1", "127.0.0.1"}}
	for {
		r.order.Setting.Meeting.Rendezvous = rand.Text()
		if taken, err := net.Listen("tcp", step.EndpointOfPiece(r.order, 1).Address); err == nil {
			t.Cleanup(func() { taken.Close() })
			break
		} else if !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatal(err)
		}
	}
	if end := r.run(wire.Outcome_OUTCOME_NOT_STARTED); end.Detail != agent.PortTaken {
		t.Errorf("got %v", end)
	}
}

// asNobody gives the rig's script to another user, and a folder that it can write.
func asNobody(r *rig) *user.User {
	nobody, err := user.Lookup("nobody")
	if err != nil || os.Geteuid() != 0 {
		r.Skip("this needs root, and an account named nobody")
	}
	r.order.Task.User = nobody.Username
	for _, dir := range []string{filepath.Dir(r.work), r.work} {
		if err := os.Chmod(dir, 0o777); err != nil {
			r.Fatal(err)
		}
	}
	return nobody
}

func TestScriptRunsAsItsOwner(t *testing.T) {
	r := newRig(t, `id -u; id -G; stat -c %a:%u "$(dirname "$0")" tutti-1001.out; echo "$0" >where; ls "$RECORDS" 2>/dev/null || echo shut`)
	nobody := asNobody(r)
	r.order.Task.Script.Env = []string{"RECORDS=" + r.dir}
	r.run(wire.Outcome_OUTCOME_COMPLETED)
	want := []string{nobody.Uid, nobody.Gid, "700:" + nobody.Uid, "644:" + nobody.Uid, "shut"}
	if got := strings.Fields(r.file("tutti-1001.out")); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	if _, err := os.Stat(strings.TrimSpace(r.file("where"))); err == nil {
		t.Error("the copy of the script is still there")
	}
}

func TestOutputIsOpenedWithTheOwnersRights(t *testing.T) {
	r := newRig(t, "echo spoiled")
	asNobody(r)
	r.order.Task.Script.Output = "theirs"
	if err := os.WriteFile(filepath.Join(r.work, "theirs"), []byte("kept"), 0o644); err != nil {
		t.Fatal(err)
	}
	if end := r.run(wire.Outcome_OUTCOME_FAILED); !strings.Contains(end.Detail, "permission denied") || r.file("theirs") != "kept" {
		t.Errorf("got %v, and the file holds %q", end, r.file("theirs"))
	}
}

func TestUnprivilegedAgentRunsOnlyItsOwnUsersScripts(t *testing.T) {
	r := newRig(t, "true")
	if os.Geteuid() == 0 {
		t.Skip("this needs a user other than root")
	}
	r.order.Task.User = "root"
	if end := r.run(wire.Outcome_OUTCOME_FAILED); end.Ran || !strings.Contains(end.Detail, "does not run as root") {
		t.Errorf("got %v", end)
	}
}
