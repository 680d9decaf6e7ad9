package watchdog

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// family is a script with a child, a daemon and a child without an environment.
const family = `sleep 100 & echo $! >>pids
(setsid sleep 100 & echo $! >>pids)
env -i sleep 100 & echo $! >>pids
echo $$ >>pids
`

func (r *rig) kill() {
	r.scripts.Kill(&wire.KillShare{Share: r.order.Share, Outcome: wire.Outcome_OUTCOME_CANCELLED})
}

func TestExitEndsWhatTheScriptLeftBehind(t *testing.T) {
	r := newRig(t, family+"exit 3")
	if end := r.run(wire.Outcome_OUTCOME_FAILED); end.ExitCode != 3 || !end.Ran {
		t.Errorf("got %v, want exit code 3", end)
	}
	r.wantGone(r.pids(4))
}

func TestKillGivesGraceAndThenSparesNothing(t *testing.T) {
	r := newRig(t, "trap '' TERM\n"+family+"wait")
	r.scripts.Start(r.order)
	pids := r.pids(4)
	asked := Now()
	r.kill()
	end := r.awaitEnd(wire.Outcome_OUTCOME_CANCELLED)
	if took := core.Time(end.Ended).Sub(asked); took < core.KillGrace || end.ExitCode != 128+9 {
		t.Errorf("ended after %v with code %d, want SIGKILL after the grace", took, end.ExitCode)
	}
	r.wantGone(pids)
}

func TestKillBeginsWithSIGTERM(t *testing.T) {
	r := newRig(t, "trap 'echo saved >note; exit' TERM\nsleep 100 & echo $! >pids\nwait; wait")
	r.scripts.Start(r.order)
	r.pids(1)
	r.kill()
	r.awaitEnd(wire.Outcome_OUTCOME_CANCELLED)
	if r.file("note") != "saved\n" {
		t.Error("the script had no chance to save its work")
	}
}

func TestLimit(t *testing.T) {
	r := newRig(t, "sleep 100")
	r.order.Task.Limit = int64(300 * time.Millisecond)
	if end := r.run(wire.Outcome_OUTCOME_TIMEOUT); end.Ended-end.Started < r.order.Task.Limit {
		t.Errorf("stopped before its limit: %v", end)
	}
}

func TestLeaseIsExtendedAndEnforcedWithoutAnAgent(t *testing.T) {
	r := newRig(t, family+"wait")
	r.order.Lease = int64(6 * time.Second)
	r.scripts.Start(r.order)
	longer := int64(7 * time.Second)
	r.scripts.Extend(&wire.ExtendShare{Share: r.order.Share, Lease: longer})
	r.await(func(s *wire.ShareState) bool { return s.Lease == longer })
	pids := r.pids(4)
	r.scripts.Close()
	r.eventually("the lease ends the script", func() bool { return !r.alive(pids[3]) })

	r.open()
	if end := r.awaitEnd(wire.Outcome_OUTCOME_KILLED_ALONE); end.Ended < r.order.Window.Opens+longer {
		t.Errorf("stopped before its lease ran out: %v", end)
	}
	r.wantGone(pids)
}

func TestPieceWaitsForItsWindow(t *testing.T) {
	r := newRig(t, "true")
	r.order.Lease, r.order.Window.Opens = int64(time.Hour), int64(Now().Add(500*time.Millisecond))
	if end := r.run(wire.Outcome_OUTCOME_COMPLETED); end.Started < r.order.Window.Opens {
		t.Errorf("started early: %v", end)
	}
}

func TestNothingStartsLateOrAfterAKill(t *testing.T) {
	for name, prepare := range map[string]func(*rig){
		"late": func(r *rig) {
			r.order.Window.Closes = int64(Now())
			r.scripts.Start(r.order)
		},
		"killed": func(r *rig) {
			r.order.Lease, r.order.Window.Opens = int64(time.Hour), r.order.Window.Closes
			r.scripts.Start(r.order)
			r.kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, "true")
			prepare(r)
			end := r.awaitEnd(wire.Outcome_OUTCOME_NOT_STARTED)
			if files, _ := os.ReadDir(r.work); end.Ran || len(files) > 0 {
				t.Errorf("got %v and files %v", end, files)
			}
		})
	}
}

func TestRestartedAgentAdoptsAndForgets(t *testing.T) {
	r := newRig(t, "echo $$ >pids; for i in $(seq 2000); do [ -e go ] && exit 9; sleep 0.05; done")
	r.scripts.Start(r.order)
	r.pids(1)
	r.scripts.Close()
	r.open()
	r.await(func(s *wire.ShareState) bool { return s.Phase == wire.ShareState_PHASE_RUNNING })
	if err := os.WriteFile(filepath.Join(r.work, "go"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	r.awaitEnd(wire.Outcome_OUTCOME_FAILED)

	r.scripts.Close()
	r.open()
	if news := r.scripts.News(); len(r.scripts.Adopt()) != 1 || len(news) != 1 || news[0].ExitCode != 9 {
		t.Fatalf("the first news is %v, want the exit code", news)
	}
	r.scripts.Forget(r.order.Share)
	r.eventually("the record is gone", func() bool {
		left, _ := os.ReadDir(r.dir)
		return len(left) == 0
	})
}

func TestKilledWatchdogLeavesNothing(t *testing.T) {
	for _, agentUp := range []bool{true, false} {
		t.Run(map[bool]string{true: "agent up", false: "agent down"}[agentUp], func(t *testing.T) {
			r := newRig(t, family+"wait")
			r.scripts.Start(r.order)
			pids, watchdog := r.pids(4), r.watchdogPid()
			if !agentUp {
				r.scripts.Close()
			}
			if err := syscall.Kill(watchdog, syscall.SIGKILL); err != nil {
				t.Fatal(err)
			}
			if !agentUp {
				r.eventually("the script dies with its watchdog", func() bool { return !r.alive(pids[3]) })
				r.open()
			}
			r.awaitEnd(wire.Outcome_OUTCOME_NODE_FAILURE)
			r.wantGone(pids)
		})
	}
}

func TestScriptEndsWhenItsRecordIsLost(t *testing.T) {
	r := newRig(t, "echo $$ >pids; sleep 100")
	r.scripts.Start(r.order)
	pids := r.pids(1)
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	if err := os.RemoveAll(r.dir); err != nil {
		t.Fatal(err)
	}
	r.awaitEnd(wire.Outcome_OUTCOME_NODE_FAILURE)
	r.wantGone(pids)
}

func TestStopAll(t *testing.T) {
	r := newRig(t, family+"wait")
	r.scripts.Start(r.order)
	pids := r.pids(4)
	r.scripts.Close()
	if err := StopAll(r.dir); err != nil {
		t.Fatal(err)
	}
	r.wantGone(pids)
	r.open()
	r.awaitEnd(wire.Outcome_OUTCOME_NODE_FAILURE)
}

func TestAnAgentWithAnEmptyDiskWaitsForItsOldScripts(t *testing.T) {
	r := newRig(t, "trap '' TERM; echo $$ > pids; sleep 600")
	r.scripts.Start(r.order)
	pids := r.pids(1)
	r.scripts.Close()
	r.eventually("the disk is wiped", func() bool { return os.RemoveAll(r.dir) == nil })
	r.open()
	r.wantGone(pids)
}

func TestADamagedRecordCountsAsLost(t *testing.T) {
	for name, content := range map[string]string{"empty": "", "garbled": "\xff\xff", "cut after its version": "\x08\x01"} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, "echo $$ >> pids; sleep 600")
			other := proto.CloneOf(r.order)
			other.Share++
			r.scripts.Start(r.order)
			r.scripts.Start(other)
			pids, record := r.pids(2), r.scripts.handles[r.order.Share].folder.path(specFile)
			r.scripts.Close()
			whole, err := os.ReadFile(record)
			if err = errors.Join(err, os.WriteFile(record, []byte(content), 0o600)); err != nil {
				t.Fatal(err)
			}
			if err := StopAll(r.dir); err != nil {
				t.Fatal(errors.Join(err, os.WriteFile(record, whole, 0o600)))
			}
			r.wantGone(pids)
			r.open()
			news := r.scripts.News()
			if len(news) != 2 || news[0].Outcome != wire.Outcome_OUTCOME_NODE_FAILURE || news[1].Outcome != news[0].Outcome {
				t.Errorf("a new agent hears %v", news)
			}
		})
	}
}

func TestADamagedRecordWithNoWatchdogHasItsScriptKilled(t *testing.T) {
	r := newRig(t, "setsid sleep 600 & echo $! > pids; wait")
	r.scripts.Start(r.order)
	pids, watchdog, f := r.pids(1), r.watchdogPid(), r.scripts.handles[r.order.Share].folder
	r.scripts.Close()
	if err := syscall.Kill(watchdog, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	r.eventually("the watchdog is gone", func() bool { return !lives(watchdog) })
	if err := os.WriteFile(f.path(specFile), []byte("\xff\xff"), 0o600); err != nil {
		t.Fatal(err)
	}
	r.open()
	r.wantGone(pids)
}

func TestADamagedRecordWithNoWatchdogSparesNoOtherScript(t *testing.T) {
	r := newRig(t, "echo $$ > pids; sleep 600")
	r.scripts.Start(r.order)
	pids, f := r.pids(1), folder(filepath.Join(r.dir, "0"))
	r.scripts.Close()
	if err := errors.Join(os.Mkdir(string(f), 0o700), os.WriteFile(f.path(specFile), []byte("\xff\xff"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if refusal := StopAll(r.dir); !errors.Is(refusal, errDamaged) {
		t.Errorf("StopAll returned %v", refusal)
	}
	if err := f.remove(); err != nil {
		t.Fatal(err)
	}
	r.wantGone(pids)
}

func TestARecordOfANewerFormatIsKept(t *testing.T) {
	f := folder(filepath.Join(t.TempDir(), "7"))
	if err := f.create(&rows.WatchdogSpec{Version: formatVersion + 1}); err != nil {
		t.Fatal(err)
	}
	_, refusal := Open(filepath.Dir(string(f)), nil)
	if _, err := os.Stat(f.path(specFile)); refusal == nil || err != nil {
		t.Errorf("Open returned %v, and the record gives %v", refusal, err)
	}
}

// reboot opens the scripts as if the report had been written before the machine restarted.
func (r *rig) reboot(report *rows.WatchdogReport) *wire.ShareState {
	w := r.scripts.handles[r.order.Share]
	r.scripts.Close()
	spec := proto.CloneOf(w.spec)
	spec.Boot = "another"
	if err := errors.Join(w.folder.write(specFile, spec, false), w.folder.write(reportFile, report, false)); err != nil {
		r.Fatal(err)
	}
	r.open()
	return r.await(func(s *wire.ShareState) bool { return s.Phase == wire.ShareState_PHASE_ENDED })
}

func TestARestartOfTheMachineKeepsTheLengthOfARunThatHadEnded(t *testing.T) {
	const year, hour = int64(365 * 24 * time.Hour), int64(time.Hour)
	for name, test := range map[string]struct {
		saved *wire.ShareState
		want  int64
	}{
		"ended":         {&wire.ShareState{Phase: wire.ShareState_PHASE_ENDED, Ran: true, Started: year, Ended: year + hour}, hour},
		"cut short":     {&wire.ShareState{Phase: wire.ShareState_PHASE_RUNNING, Ran: true, Started: year}, 0},
		"never started": {&wire.ShareState{Phase: wire.ShareState_PHASE_ENDED, Ended: year}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, "true")
			test.saved.Share = r.run(wire.Outcome_OUTCOME_COMPLETED).Share
			before := int64(Now())
			end := r.reboot(&rows.WatchdogReport{State: test.saved})
			after := int64(Now())
			if extra := end.Ended - end.Started - test.want; end.Ended < before || end.Ended > after || extra < 0 || extra > after-before {
				t.Errorf("between %d and %d the script is said to have ended as %v, want a length of %d", before, after, end, test.want)
			}
		})
	}
}
