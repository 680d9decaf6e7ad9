package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestSacctRemembersCPUsAndEarlierRuns(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	run := s.slurmShell()
	const script = `date >>starts$TUTTI_JOB_ID.$TUTTI_PIECE; [ $TUTTI_ATTEMPT -gt 1 ] || sleep 600`
	ids := []uint64{s.submit(s.spec(2, time.Hour, script)).Id, s.submit(s.spec(2, time.Hour, script, script)).Id}
	for _, id := range ids {
		s.await(id, "a start", inState(tuttiv1.State_STATE_RUNNING))
		s.read(fmt.Sprint("starts", id, ".0"))
	}
	// A period is in whole seconds, and this one lies within both first runs.
	instant := time.Now().Add(2 * time.Second).Truncate(time.Second)
	time.Sleep(time.Until(instant.Add(2 * time.Second)))
	sh.run(0, "down")
	// And this one within the outage.
	outage := time.Now().Add(2 * time.Second).Truncate(time.Second)
	time.Sleep(time.Until(outage.Add(2 * time.Second)))
	sh.run(0, "up")
	for _, id := range ids {
		s.finish(id, tuttiv1.State_STATE_COMPLETED)
	}
	sh.run(0, "restart", "--site", writeFile(t, "site.toml", strings.NewReplacer("ash[1-4]", "ash[5-8]", "cpus = 4", "cpus = 6").Replace(smallSite)))
	at, down := instant.UTC().Format("2006-01-02T15:04:05"), outage.UTC().Format("2006-01-02T15:04:05")
	for options, want := range map[string]string{
		"-j 1000001001,1000001000 -o AllocCPUS":         "8 8 8",
		"-s R -S " + at + " -E " + at + " -o JobID":     "1000001000+0 1000001000+1 1000001001",
		"-s PD -S " + at + " -E " + at + " -o JobID":    "",
		"-s R -S " + down + " -E " + down + " -o JobID": "",
		"-D -j 1000001001 -o State":                     "COMPLETED REQUEUED",
	} {
		if got, code := run("TZ=UTC sacct -nP " + options); strings.Join(slices.Sorted(strings.FieldsSeq(got)), " ") != want || code != 0 {
			t.Errorf("sacct %s exited %d and printed %q, want %q", options, code, got, want)
		}
	}
}

func TestOnlyItsOwnerSeesAJobsFilesAndEachHasItsOwnLabel(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "stranger")
	stranger := s.open(sh.home + "/stranger.pem")
	var ids []string
	for i, spec := range []*tuttiv1.JobSpec{s.spec(1, time.Hour, "echo hello"), s.spec(1, time.Hour, "echo hello", "true")} {
		dir := fmt.Sprint(s.work, "/secret", i)
		check(t, os.Mkdir(dir, 0o700))
		spec.Pieces[0].Script.Output = dir + "/log"
		id := s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED).Summary.Id
		if shown := must(stranger.Get(s.ctx, id))(t).String(); strings.Contains(shown, "secret") {
			t.Errorf("a stranger sees %s", shown)
		}
		ids = append(ids, fmt.Sprint(id))
	}
	sh.shows(sh.run(0, "output", ids[0], ids[1]), `(?m)^log: hello`, `secret./log: hello`)
	sh.shows(sh.run(3, "output", "--credential", "stranger.pem", ids[0]), "only its owner")
}

func TestAnEnsembleShowsItsNewLimitAndItsFirstPromise(t *testing.T) {
	sh, _ := newOperatedSite(t, smallSite)
	sh.run(0, "submit", "--hold", "-a", "1-2", "--begin", "+10m", "--piece", "ash:1,limit=20m", "--piece", "birch:1", "-t", "3h")
	sh.run(0, "limit", "--to", "1h", "1000001000")
	if shown := sh.run(0, "show", "1000001000"); strings.Contains(shown, "for 20m") {
		t.Errorf("the old limit is in:\n%s", shown)
	}
	sh.run(0, "release", "1000001000")
	sh.run(0, "wait", "--for", "promise", "--timeout", "1m", "1000001000")
}
