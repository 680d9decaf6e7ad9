package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestASchedulerWhoseFoldersAllGoBackIsToldSoByItsNeighbours(t *testing.T) {
	for scheduler, clusters := range map[string][]string{"ash": {"ash"}, "parent": {"ash", "birch"}} {
		t.Run(scheduler, func(t *testing.T) {
			sh, s := newOperatedSite(t, smallSite)
			submit := func() uint64 {
				spec := simulated(1, 0, clusters...)
				spec.Held = true
				return s.submit(spec).Id
			}
			whileDown := func(change func(dir string)) {
				sh.run(0, "down")
				for _, n := range []string{"1", "2", "3"} {
					change(filepath.Dir(s.process(scheduler + "-replica-" + n).Data()))
				}
				sh.run(0, "up")
			}
			warned := func() bool { return strings.Contains(sh.run(0, "clusters"), "its data has gone back") }
			submit()
			whileDown(func(dir string) { check(t, exec.Command("cp", "-a", dir, dir+".then").Run()) })
			lost := submit()
			if whileDown(func(string) {}); warned() {
				t.Error("a plain restart is taken for a loss")
			}
			whileDown(func(dir string) {
				check(t, os.RemoveAll(dir))
				check(t, os.Rename(dir+".then", dir))
			})
			if s.eventually("a warning", warned); submit() <= lost {
				t.Error("an id is used again")
			}
		})
	}
}
