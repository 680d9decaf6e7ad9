package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"tutti/api/tuttiv1"
)

func TestResultsComeToTheFolderOfSubmissionWithItsUmask(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, coast, 0)
	coast.offer(home)
	for _, run := range []string{"/first", "/second"} {
		check(t, os.Mkdir(home.work+run, 0o755))
	}
	current := home.work + "/current"
	check(t, os.Symlink("first", current))
	workflow := writeFile(t, "staged.toml", inAMinute+stagedPiece("coast/petrel", coast.work+"/run", "", `"out"`, "umask 0; mkdir out; echo made > out/result"))
	submit := home.sh.command("submit", "--quiet", "--hold", "--dir", string(home.Folder), workflow)
	submit.Path, submit.Args = must(exec.LookPath("sh"))(t), append([]string{"sh", "-c", `cd "$0" && umask 077 && exec "$@"`, current, submit.Path}, submit.Args[1:]...)
	var id uint64
	must(fmt.Sscan(string(must(submit.Output())(t)), &id))(t)
	check(t, os.Remove(current))
	check(t, os.Symlink("second", current))
	home.run(0, "release", fmt.Sprint(id))
	home.finish(id, tuttiv1.State_STATE_COMPLETED)
	for _, name := range []string{"/first/out", "/first/out/result"} {
		if mode := must(os.Stat(home.work + name))(t).Mode(); mode&0o077 != 0 {
			t.Errorf("%s has the mode %v", name, mode)
		}
	}
}
