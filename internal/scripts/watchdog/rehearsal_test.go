package watchdog

import (
	"os"
	"testing"

	"tutti/internal/contract/wire"
)

func TestARehearsalFailsInTheLaunchersWords(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Task){
		"owner":           func(task *wire.Task) { task.User = "no-such-user" },
		"folder":          func(task *wire.Task) { task.Script.Dir += "/missing" },
		"output's folder": func(task *wire.Task) { task.Script.Output = "missing/out" },
		"output":          func(task *wire.Task) { task.Script.Output = "." },
		"pattern":         func(task *wire.Task) { task.Script.Output, task.Script.Patterns = "/dev/null/%j/out", true },
		"error":           func(task *wire.Task) { task.Script.Error = "/proc/err" },
		"input":           func(task *wire.Task) { task.Script.Input = "missing" },
		"link":            func(task *wire.Task) { task.Script.Output = "dangling" },
		"interpreter":     func(task *wire.Task) { task.Script.Text = "#!/missing\n" },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, "true")
			if err := os.Symlink("missing/out", r.work+"/dangling"); err != nil {
				t.Fatal(err)
			}
			spoil(r.order.Task)
			end := r.run(wire.Outcome_OUTCOME_FAILED)
			if err := r.scripts.stage(t.Context(), r.scripts.newSpec(r.order)); !end.Misfired || err == nil || err.Error() != end.Detail {
				t.Errorf("the launch gave %v, and the rehearsal %v", end, err)
			}
		})
	}
}

func TestARehearsalRunsNothingAndLeavesNothing(t *testing.T) {
	r := newRig(t, "touch ran")
	r.scripts.tmp = t.TempDir()
	r.write("out", "results")
	script := r.order.Task.Script
	script.Output, script.Error, script.Patterns = "out", "logs/%j/err", true
	if err := r.scripts.stage(t.Context(), r.scripts.newSpec(r.order)); err != nil || r.file("out") != "results" {
		t.Errorf("it gave %v, and the output has %q", err, r.file("out"))
	}
	for dir, want := range map[string]int{r.work: 1, r.dir: 0, r.scripts.tmp: 0} {
		if left, err := os.ReadDir(dir); len(left) != want {
			t.Errorf("%s has %v: %v", dir, left, err)
		}
	}
}
