package watchdog

import (
	"os"
	"slices"
	"syscall"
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
			outcome := wire.Outcome_OUTCOME_FAILED
			if name == "owner" {
				outcome = wire.Outcome_OUTCOME_NOT_STARTED
			}
			end := r.run(outcome)
			if found := r.scripts.stage(t.Context(), r.scripts.newSpec(r.order)); !end.Misfired || found.Trouble != end.Detail {
				t.Errorf("the launch gave %v, and the rehearsal %v", end, found)
			}
		})
	}
}

func TestAPathLiesWhereItsLinksLead(t *testing.T) {
	dir := t.TempDir()
	for name, target := range map[string]string{"away": "/proc/missing", "loop": "loop"} {
		if err := os.Symlink(target, dir+"/"+name); err != nil {
			t.Fatal(err)
		}
	}
	under := func(path string) uint64 { return mountsUnder([]string{path}) }
	if under(dir+"/missing/out") != under(dir) || under(dir+"/loop/out") != under(dir) || under(dir+"/away/out") != under("/proc") || under(dir) == under("/proc") {
		t.Error("the mounts are wrong")
	}
	for errno, want := range map[syscall.Errno]bool{syscall.ENOENT: true, syscall.EDQUOT: true, syscall.EIO: false, syscall.ESTALE: false, syscall.EROFS: false} {
		if usersDoing(errno, dir+"/out") != want {
			t.Errorf("%v is put down to the wrong party", errno)
		}
	}
}

func TestARehearsalRunsNothingAndLeavesNothing(t *testing.T) {
	r := newRig(t, "touch ran")
	r.scripts.tmp = t.TempDir()
	r.write("out", "results")
	script := r.order.Task.Script
	script.Output, script.Error, script.Patterns = "out", "logs/%j/err", true
	if found := r.scripts.stage(t.Context(), r.scripts.newSpec(r.order)); found.Trouble != "" || r.file("out") != "results" {
		t.Errorf("it gave %v, and the output has %q", found, r.file("out"))
	}
	for dir, want := range map[string]int{r.work: 1, r.dir: 0, r.scripts.tmp: 0} {
		if left, err := os.ReadDir(dir); len(left) != want {
			t.Errorf("%s has %v: %v", dir, left, err)
		}
	}
}

func TestARehearsalTellsOfAUsersLinkToAMissingFolder(t *testing.T) {
	r := newRig(t, "true")
	link := lastFound(r.work) + "/link"
	if err := os.Symlink("/proc/missing", link); err != nil {
		t.Fatal(err)
	}
	r.order.Task.Script.Dir = link + "/below"
	found := r.scripts.stage(t.Context(), r.scripts.newSpec(r.order))
	if !slices.ContainsFunc(found.Turns, func(turn *wire.Checked_Turn) bool {
		return turn.Place == digestOf(link) && turn.Target == digestOf("/proc/missing")
	}) {
		t.Errorf("it found %v", found)
	}
}
