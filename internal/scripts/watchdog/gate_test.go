package watchdog

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// withOpenGate returns the descriptors for a launcher that has no watchdog.
func (r *rig) withOpenGate(say *os.File) []*os.File {
	r.write("gate", "\x00")
	gate, err := os.Open(filepath.Join(r.work, "gate"))
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { gate.Close() })
	return []*os.File{0: say, handedGate - inherited: gate}
}

// promise gives the rig's share a window that opens after a time.
func (r *rig) promise(after time.Duration) {
	opens := Now().Add(after)
	r.order.Lease, r.order.Window = int64(time.Hour), &wire.Window{Opens: int64(opens), Closes: int64(opens.Add(patience))}
}

func TestANodeListensBeforeItsStartAndRunsNoTaskIfThatNeverComes(t *testing.T) {
	r := newRig(t, "")
	r.promise(time.Hour)
	r.order.Task.Script, r.order.Setting = nil, &wire.Setting{Host: "127.0.0.1"}
	r.scripts.Start(r.order)
	ready := r.await(func(s *wire.ShareState) bool { return s.Endpoint != nil })
	link := r.launch(ready.Endpoint, "/bin/touch", filepath.Join(r.work, "ran"))
	r.scripts.Kill(&wire.KillShare{Share: r.order.Share, Outcome: wire.Outcome_OUTCOME_KILLED_ALONE})
	end, news := r.awaitEnd(wire.Outcome_OUTCOME_NOT_STARTED), &wire.FromTasks{}
	if link.Receive(news) == nil || ready.Ran || end.Ran || end.CostsTry || end.Misfired || folder(r.work).has("ran") {
		t.Errorf("it was ready as %v, said %v, and ended as %v", ready, news, end)
	}
}

func TestAScriptThatIsStoppedAtItsGateLeavesItsOutputAsItWas(t *testing.T) {
	r := newRig(t, "echo new")
	r.promise(time.Hour)
	r.order.Task.Script.Output = "out"
	r.write("out", "old")
	r.scripts.Start(r.order)
	r.eventually("its launch is being made ready", func() bool { return folder(r.scripts.handles[r.order.Share].spec.Scratch).has("script") })
	r.scripts.Kill(&wire.KillShare{Share: r.order.Share, Outcome: wire.Outcome_OUTCOME_CANCELLED})
	if end := r.awaitEnd(wire.Outcome_OUTCOME_NOT_STARTED); end.Ran || end.CostsTry || end.Misfired || r.file("out") != "old" {
		t.Errorf("it ended as %v, and the output has %q", end, r.file("out"))
	}
}

func TestASwapOutdatesTheRosterThatCameAheadOfIt(t *testing.T) {
	f, m := folder(t.TempDir()), &memory{}
	leave := func(name, nodes string, swaps uint32, endpoints ...*wire.Endpoint) {
		if err := f.write(name, &wire.Roster{Nodes: nodes, Swaps: swaps, Endpoints: endpoints}, false); err != nil {
			t.Fatal(err)
		}
		if roster, told := findRoster(f, m), presentNodes(f, m); told.Nodes != nodes || (roster != nil) != (endpoints != nil) {
			t.Errorf("after word of %s, the script is told of %s, and its steps find %v", nodes, told.Nodes, roster)
		}
	}
	leave(rosterFile, "b[1-2]", 0, &wire.Endpoint{})
	leave(swapFile, "b[1,3]", 1)
	leave(rosterFile, "b[1,4]", 2, &wire.Endpoint{})
}

func TestAFolderNeedNotBeThereUntilTheStart(t *testing.T) {
	r := newRig(t, "true")
	r.promise(5 * time.Second)
	r.order.Task.Script.Dir = filepath.Join(r.work, "late")
	r.scripts.Start(r.order)
	r.eventually("its launch is being made ready", func() bool {
		return folder(r.scripts.handles[r.order.Share].spec.Scratch).has("script") || Now() > core.Time(r.order.Window.Opens)
	})
	time.Sleep(longestNap) // A launcher that would fail for it has then done so.
	if err := os.Mkdir(r.order.Task.Script.Dir, 0o700); err != nil {
		t.Fatal(err)
	}
	if Now() > core.Time(r.order.Window.Opens) {
		t.Skip("this machine was too slow to make the folder before the start")
	}
	r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED)
}

func TestAProfileThatGivesNothingRunsOnceAndDiesFirst(t *testing.T) {
	if !withProfile(t, "cat /proc/self/oom_score_adj >>runs; exit 1") {
		return
	}
	r := newRig(t, "true")
	r.order.Task.Script.Login, r.order.Task.Script.Output, r.order.Task.Sizes = true, "out", []int32{1, 1}
	if r.run(wire.Outcome_OUTCOME_COMPLETED); r.file("runs") != "1000\n" || !strings.Contains(r.file("out"), "gave no environment") {
		t.Errorf("its runs had the scores %q, and the output has %q", r.file("runs"), r.file("out"))
	}
}
