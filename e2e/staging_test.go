package e2e

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/lab/trace"
)

// randomFile returns its hash.
func randomFile(t *testing.T, path string, size int64, mode os.FileMode) string {
	check(t, os.MkdirAll(filepath.Dir(path), 0o755))
	file, hash := must(os.OpenFile(path, os.O_CREATE|os.O_WRONLY, mode))(t), sha256.New()
	must(io.CopyN(io.MultiWriter(file, hash), rand.Reader, size))(t)
	check(t, file.Close())
	return fmt.Sprintf("%x", hash.Sum(nil))
}

// submitFrom submits a workflow file from the site's working folder, and returns its id.
func (f *facility) submitFrom(text string) (id uint64) {
	f.Helper()
	submit := f.sh.command("submit", "--quiet", "--dir", string(f.Folder), writeFile(f.T, "staged.toml", text))
	submit.Dir = f.work
	out, err := submit.CombinedOutput()
	if _, unread := fmt.Sscan(string(out), &id); err != nil || unread != nil {
		f.Fatalf("%v\n%s", err, out)
	}
	return id
}

func stagedPiece(cluster, dir, in, out, command string) string {
	return fmt.Sprintf("[[piece]]\ncluster = %q\nnodes = 1\ndir = %q\nstage_in = [%s]\nstage_out = [%s]\ncommand = %q\n", cluster, dir, in, out, command)
}

const inAMinute = "limit = \"1m\"\n"

func TestFilesTravelWithAWorkflow(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, coast, 20*time.Millisecond)
	coast.offer(home, "--stage-limit", "100M")
	hash := randomFile(t, home.work+"/data/large", 64<<20, 0o644)
	check(t, os.WriteFile(home.work+"/tool.sh", []byte("#!/bin/sh\nmkdir -p $1; sha256sum data/large > $1/sum; cp data/large $1/; stat -c %U data/large > $1/owner\n"), 0o755))
	const in = `"data/", "tool.sh"`

	// Both parents lose their leaders at some point of the way.
	both := home.submitFrom(inAMinute + stagedPiece("ash", home.work+"/scratch", in, `"air/"`, "./tool.sh air") +
		stagedPiece("coast/petrel", coast.work+"/new/run", in, `"sea/"`, "./tool.sh sea"))
	undo := home.kill(parent, trace.Leader)
	home.await(both, "its start", func(job *tuttiv1.Job) bool { return job.Summary.State >= tuttiv1.State_STATE_RUNNING })
	check(t, undo())
	undo = coast.kill(parent, trace.Leader)
	home.finish(both, tuttiv1.State_STATE_COMPLETED)
	check(t, undo())
	for _, folder := range []string{"air", "sea"} {
		there, here := must(os.ReadFile(filepath.Join(home.work, folder, "sum")))(t), must(os.ReadFile(filepath.Join(home.work, folder, "large")))(t)
		if !strings.HasPrefix(string(there), hash) || fmt.Sprintf("%x", sha256.Sum256(here)) != hash {
			t.Errorf("the file's hash is %s, but %s read %s, and sent back one with %x", hash, folder, there, sha256.Sum256(here))
		}
	}
	home.sh.shows(home.read("sea/owner"), "^"+guestAccount(t).Username+"$")

	abroad := func(dir, in, out, command string) uint64 {
		return home.submitFrom(inAMinute + stagedPiece("coast/petrel", coast.work+"/"+dir, in, out, command))
	}
	check(t, os.WriteFile(home.work+"/huge", nil, 0o644))
	check(t, os.Truncate(home.work+"/huge", 101<<20))
	check(t, os.Mkdir(home.work+"/blocked", 0o755))
	missing, tooLarge := abroad("a", `"absent"`, "", "true"), abroad("b", `"huge"`, "", "true")
	failing, stuck := abroad("c", "", `"log"`, "echo why > log; exit 3"), abroad("d", "", `"blocked"`, "echo ran >> blocked")
	for id, words := range map[uint64]string{missing: `cannot read "absent" in the folder of submission`, tooLarge: "101M are more than the 100M"} {
		if job := home.finish(id, tuttiv1.State_STATE_FAILED); !strings.Contains(job.Summary.Reason, words) || job.Summary.NodeSeconds != 0 {
			t.Errorf("job %d should fail for nothing, and say %q: %v", id, words, job.Summary)
		}
	}
	if job := home.finish(failing, tuttiv1.State_STATE_FAILED); job.ExitCode != 3 || string(must(os.ReadFile(home.work+"/log"))(t)) != "why\n" {
		t.Errorf("the failed run came to %v", job)
	}

	home.sh.shows(home.finish(stuck, tuttiv1.State_STATE_FAILED).Summary.Reason, `its run succeeded; .* cannot write "blocked" .*tutti fetch`)
	home.sh.shows(home.run(10, "fetch", fmt.Sprint(stuck)), `cannot write "blocked"`)
	check(t, os.Remove(home.work+"/blocked"))
	home.sh.shows(home.run(0, "fetch", fmt.Sprint(stuck)), "its results are home")
	home.sh.shows(home.read("blocked"), "^ran$")
}

func TestAJobEntersTheHistoryOnceItsResultsAreHome(t *testing.T) {
	s := newSite(t)
	spec := s.spec(1, time.Hour, "cd ..; "+untilEnd+"; echo made > far/result")
	spec.StageDir, spec.Pieces[0].Cluster = s.work, "birch"
	spec.Pieces[0].Script.Dir, spec.Pieces[0].Script.StageOut = s.work+"/far", []string{"result"}
	id := s.running(spec).Summary.Id
	restart := s.kill(ash, trace.AllReplicas) // Only ash copies to the folder of submission.
	s.touch("end")
	s.await(id, "the end of its run", func(job *tuttiv1.Job) bool { return job.Summary.Staging.GetResults() })
	search := client.Search{ByRecorded: true, Schedulers: []string{"parent"}}
	if jobs := must(s.client.History(s.ctx, search))(t); len(jobs) > 0 {
		t.Errorf("before its results are home, the history has %v", jobs)
	}
	check(t, restart())
	job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
	search.Since = job.History[len(job.History)-1].At - 0.01
	if jobs := must(s.client.History(s.ctx, search))(t); len(jobs) != 1 || jobs[0].State != tuttiv1.State_STATE_COMPLETED {
		t.Errorf("the period in which they came has %v", jobs)
	}
	if bill := must(s.client.Usage(s.ctx, &tuttiv1.UsageRequest{Since: search.Since}))(t); len(bill) != 1 || bill[0].Jobs != 1 || bill[0].NodeSeconds == 0 {
		t.Errorf("its bill is %v", bill)
	}
}
