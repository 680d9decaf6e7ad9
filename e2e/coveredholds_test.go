package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

func TestAHoldThatComesAfterARevocationOutlastsItsRelease(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "bob")
	job, workflow, free := s.submitAs(sh, "bob", tomorrows("ash")), s.submitAs(sh, "bob", tomorrows("ash", "birch")), s.submitAs(sh, "bob", tomorrows("ash"))
	sh.run(0, "revoke", "bob")
	s.heldByAdmin(job, workflow, free)
	sh.run(0, "hold", fmt.Sprint(job), fmt.Sprint(workflow))
	sh.run(0, "release", fmt.Sprint(job), fmt.Sprint(workflow), fmt.Sprint(free))
	for id, stays := range map[uint64]bool{job: true, workflow: true, free: false} {
		if shown := sh.run(0, "show", fmt.Sprint(id)); strings.Contains(shown, "an admin holds it") != stays {
			t.Errorf("it should still be held: %v\n%s", stays, shown)
		}
	}
}

func TestTheReleaseOfARevocationsHoldEndsNoOther(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "bob")
	held, array := tomorrows("ash"), tomorrows("ash")
	held.Held, array.Array = true, &tuttiv1.Array{Indices: "1-2"}
	restored := s.submitAs(sh, "bob", tomorrows("ash", "birch"))
	sh.run(0, "backup", "site.zip")
	sh.restoreWhole()
	owners, admins, free, tasks := s.submitAs(sh, "bob", held), s.submitAs(sh, "bob", tomorrows("ash")), s.submitAs(sh, "bob", tomorrows("ash")), s.submitAs(sh, "bob", array)
	sh.run(0, "hold", fmt.Sprint(admins))
	sh.run(0, "hold", fmt.Sprint(tasks, "_1"), "--credential", "bob.pem")
	sh.run(0, "revoke", "bob")
	s.heldByAdmin(restored, owners, admins, free)
	sh.run(0, "release", fmt.Sprint(restored), fmt.Sprint(owners), fmt.Sprint(admins), fmt.Sprint(free), fmt.Sprint(tasks))
	s.heldAfterRestore(restored)
	s.heldByAdmin(admins)
	for id, stays := range map[string]bool{fmt.Sprint(owners): true, fmt.Sprint(tasks, "_1"): true, fmt.Sprint(free): false, fmt.Sprint(tasks, "_2"): false} {
		if shown := sh.run(0, "show", id); strings.Contains(shown, "it is held") != stays {
			t.Errorf("it should still be held: %v\n%s", stays, shown)
		}
	}
}

func TestAFullDiskDoesNotKeepARevocationFromTheReplicas(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "ann")
	revoke := sh.command("revoke", "ann")
	revoke.Path, revoke.Args = "/bin/sh", append([]string{"sh", "-c", `ulimit -f 0; exec "$@"`, "sh", revoke.Path}, revoke.Args[1:]...)
	said, err := revoke.CombinedOutput()
	if err == nil {
		t.Error("it has succeeded, and saved nothing")
	}
	sh.shows(string(said), "Every replica has confirmed", "has not saved the revocation")
	s.refusedEverywhere(filepath.Join(sh.home, "ann.pem"))
}
