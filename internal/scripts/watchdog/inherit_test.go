package watchdog

import (
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func (r *rig) prints(want string) {
	r.Helper()
	end := r.run(wire.Outcome_OUTCOME_COMPLETED)
	if got, _ := os.ReadFile(end.Output); strings.TrimSpace(string(got)) != want {
		r.Errorf("the script printed %q, want %q", got, want)
	}
}

func TestAScriptAndItsFilesHaveItsUmask(t *testing.T) {
	for umask, want := range map[uint32]string{0o077: "0077 700 600 600 600", 0: "0000 777 666 666 666", 0o027: "0027 750 640 640 640"} {
		t.Run(want, func(t *testing.T) {
			r := newRig(t, "touch made; echo $(umask) $(stat -c %a logs logs/out err made)")
			script := r.order.Task.Script
			script.Umask, script.Output, script.Error, script.Patterns = &umask, "logs/out", "err", true
			r.prints(want)
		})
	}
}

func TestAScriptHasItsLimitsAsFarAsTheNodeAllows(t *testing.T) {
	r := newRig(t, `echo $(ulimit -Sn) $(ulimit -Ss) $(ulimit -St); [ $(ulimit -Sl) = $(ulimit -Hl) ]`)
	r.order.Task.Script.Limits = []*tuttiv1.ResourceLimit{
		{Name: "NOFILE", Soft: 77}, {Name: "STACK", Soft: 4 << 20}, {Name: "CPU", Soft: 99}, {Name: "MEMLOCK", Soft: math.MaxUint64},
	}
	r.prints("77 4096 99")
}

func TestTMPDIRCanAlwaysBeUsed(t *testing.T) {
	for given, want := range map[string]string{
		"": "/tmp", "new/folder": "new/folder",
		"/dev/null/x": "tutti: warning: TMPDIR is set to /tmp, because \"/dev/null/x\" cannot be used: mkdir /dev/null: not a directory\n/tmp",
	} {
		t.Run(given, func(t *testing.T) {
			r := newRig(t, "test -w $TMPDIR && echo $TMPDIR")
			r.order.Task.Script.Env = []string{"TMPDIR=" + given}
			r.prints(want)
		})
	}
}

func TestALoginEnvironmentLiesUnderTheJobsOwn(t *testing.T) {
	r := newRig(t, `echo $SHELL $MINE $SLURM_JOB_ID`)
	r.order.Task.Script.Login, r.order.Task.Script.Env = true, []string{"MINE=1"}
	r.prints(strings.TrimSpace(passwdEntry(r.order.Task.User)[6]) + " 1 1001")
}

func TestAScriptRunsThoughItsOwnerCannotLogIn(t *testing.T) {
	r := newRig(t, `echo ran >out`)
	asNobody(r)
	r.order.Task.Script.Login = true
	r.run(wire.Outcome_OUTCOME_COMPLETED)
	if r.file("out") != "ran\n" {
		t.Errorf("the output is %q", r.file("tutti-1001.out"))
	}
}

func TestAScriptRunsInItsSubmittersGroupOnlyIfTheOwnerIsInIt(t *testing.T) {
	groups := []string{"10", "20", "30"}
	for _, c := range []struct {
		gid  *uint32
		want string
	}{{nil, "10"}, {new(uint32(30)), "30"}, {new(uint32(0)), "10"}} {
		if got := groupFor(c.gid, "10", groups); got != c.want {
			t.Errorf("%v gives %s", c, got)
		}
	}
	r := newRig(t, "echo $(id -G) $SLURM_JOB_GID")
	nobody := asNobody(r)
	r.order.Task.Gid = new(uint32(0))
	r.prints(nobody.Gid + " " + nobody.Gid)
}

func TestAHetjobsFirstRunEmptiesItsOutput(t *testing.T) {
	r := newRig(t, "echo new")
	r.order.Lease, r.order.Task.Script.Hetjob, r.order.Task.Script.Output = int64(time.Hour), true, "log"
	if err := os.WriteFile(filepath.Join(r.work, "log"), []byte("old\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	r.prints("new")
}

func TestAFileAboveALinkedFolderIsWhereTheScriptWouldFindIt(t *testing.T) {
	r := newRig(t, "test -e ../out && echo found")
	if err := exec.Command("/bin/sh", "-c", `cd "$0" && mkdir -p real/run && ln -s real/run link`, r.work).Run(); err != nil {
		t.Fatal(err)
	}
	r.order.Task.Script.Dir, r.order.Task.Script.Output = filepath.Join(r.work, "link"), "../out"
	r.prints("found")
}

func TestAScriptReportsTheNodeListsThatItStartedWith(t *testing.T) {
	r := newRig(t, "echo $TUTTI_NODES $SLURM_JOB_NODELIST_HET_GROUP_0 $SLURM_JOB_NODELIST_HET_GROUP_1")
	r.order.Lease, r.order.Task.Sizes, r.order.Task.Script.Hetjob = int64(time.Hour), []int32{2, 1}, true
	r.order.Setting.Meeting = &wire.Meeting{Groups: []*wire.NodeList{{Names: "b[1-2]"}, {Names: "c1"}}}
	r.order.Window.Opens = int64(Now().Add(time.Second))
	r.scripts.Start(r.order)
	r.scripts.Introduce(&wire.Roster{Share: r.order.Share, Nodes: "b[1,3]", Groups: []*wire.NodeList{{Names: "b[1-2]"}, {Names: "c2"}}})
	end := r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED)
	// On a busy machine the correction may come too late, and that must then be known.
	lists := strings.Fields(r.file("tutti-1001-0.out"))
	if got := strings.Join(lists, " "); got != "b[1,3] b[1,3] c2" && got != "b[1-2] b[1-2] c1" {
		t.Fatalf("the script printed %q", got)
	}
	if want := jobspec.DigestOfNodes(lists[0], []*wire.NodeList{{Names: lists[1]}, {Names: lists[2]}}); end.Told != want {
		t.Errorf("it reports %s for %q", strconv.FormatUint(end.Told, 16), lists)
	}
}
