package e2e

import (
	"strings"
	"testing"
	"time"
)

func TestAJobNamesTheAdminWhoSubmittedItForAnother(t *testing.T) {
	s := newSite(t)
	s.says(0, "tutti", "credential", "ops1", "--admin", "--dir", string(s.Folder), "--out", s.work+"/ops1.pem")
	submit := func(more ...string) string {
		return strings.TrimSpace(s.says(0, append(strings.Fields("tutti submit -q -t 1m --runtime 0s --wait --user ann"), more...)...))
	}
	for _, where := range []string{"-M ash", "-M ash -a 1-2", "--piece ash:1 --piece birch:1"} {
		flags := append(strings.Fields(where), "--key", where)
		id := submit(append(flags, "--credential", s.work+"/ops1.pem")...)
		if shown := s.says(0, "tutti", "show", id); !strings.Contains(shown, "ops1") {
			t.Errorf("with %s, it shows\n%s", where, shown)
		}
		if again := submit(flags...); again != id {
			t.Errorf("another admin's repeat gave %s, and not %s", again, id)
		}
	}
	if exported := s.says(0, "tutti", "export"); strings.Count(exported, "ops1") < 4 {
		t.Errorf("the export has\n%s", exported)
	}
	forged := s.spec(1, time.Minute, "true")
	forged.SubmittedBy = "ops1"
	if job := must(s.client.Get(s.ctx, s.submit(forged).Id))(t); job.Spec.SubmittedBy != "" {
		t.Errorf("a sender has made it %q", job.Spec.SubmittedBy)
	}
}
