package watchdog

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// isFit runs the check that a scheduler asks for.
func (r *rig) isFit() (fit bool) {
	done := make(chan struct{})
	background := r.scripts.background
	r.scripts.background = func(work, then func()) { work(); then(); close(done) }
	r.scripts.Check(nil, func(found *wire.Checked) { fit = found.Trouble == "" })
	r.scripts.background = background
	<-done
	return fit
}

func TestAMachineThatCanLaunchNothingIsBlamedUntilItMends(t *testing.T) {
	for name, broken := range map[string]func(*Scripts) string{
		"temporary folder": func(s *Scripts) string { return s.tmp },
		"agent's folder":   func(s *Scripts) string { return s.dir },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, "true")
			r.scripts.tmp = t.TempDir()
			dir := broken(r.scripts)
			if err := os.Remove(dir); err != nil {
				t.Fatal(err)
			}
			end := r.run(wire.Outcome_OUTCOME_NOT_STARTED)
			if end.Unfit != "cannot write in "+dir+": no such file or directory" || end.CostsTry || r.isFit() {
				t.Errorf("got %v", end)
			}
			if err := os.Mkdir(dir, 0o700); err != nil || !r.isFit() {
				t.Error("the machine has not mended:", err)
			}
		})
	}
}

func TestNothingThatAJobAsksForMakesItsMachineUnfit(t *testing.T) {
	limit := func(name string) func(*wire.Task) {
		return func(task *wire.Task) { task.Script.Limits = []*tuttiv1.ResourceLimit{{Name: name}} }
	}
	for name, spoil := range map[string]func(*wire.Task){
		"owner":            func(task *wire.Task) { task.User = "no-such-user" },
		"folder":           func(task *wire.Task) { task.Script.Dir = "/dev/null" },
		"output":           func(task *wire.Task) { task.Script.Output = "/dev/null/out" },
		"temporary folder": func(task *wire.Task) { task.Script.Env = []string{"TMPDIR=/dev/null/tmp"} },
		"interpreter":      func(task *wire.Task) { task.Script.Text = "#!/dev/null\n" },
		"long variable":    func(task *wire.Task) { task.Script.Env = []string{"A=" + strings.Repeat("a", 200_000)} },
		"umask":            func(task *wire.Task) { task.Script.Umask = new(uint32(0o777)) },
		"no files":         limit("NOFILE"), "no memory": limit("AS"), "no processes": limit("NPROC"), "no bytes": limit("FSIZE"),
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, "exit 1")
			spoil(r.order.Task)
			r.scripts.Start(r.order)
			if end := r.await(func(s *wire.ShareState) bool { return s.Phase == wire.ShareState_PHASE_ENDED }); end.Unfit != "" {
				t.Errorf("got %v", end)
			}
		})
	}
}

func TestALaunchThatHangsEndsWithItsWindowAndNamesTheFile(t *testing.T) {
	for name, hang := range map[string]func(*tuttiv1.Script){
		"output": func(s *tuttiv1.Script) { s.Output = "hung" },
		"input":  func(s *tuttiv1.Script) { s.Input = "hung" },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, "true")
			hung := filepath.Join(r.work, "hung")
			if err := syscall.Mkfifo(hung, 0o600); err != nil {
				t.Fatal(err)
			}
			hang(r.order.Task.Script)
			r.order.Window.Closes = int64(Now().Add(core.StartDeadline + time.Second))
			end := r.run(wire.Outcome_OUTCOME_NOT_STARTED)
			if !end.CostsTry || end.Unfit != "" || end.Detail != "opening the "+name+" file took too long" {
				t.Errorf("got %v", end)
			}
		})
	}
}
