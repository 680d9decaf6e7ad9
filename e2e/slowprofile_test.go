package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
)

// withSlowProfile is for newSiteWithBadNode. No window is as long as its profile.
const withSlowProfile = `unshare -m sh -c 'echo "sleep 7; export MODEL=v2" > "$WORK/profile" && mount --bind "$WORK/profile" /etc/profile && exec "$@"' -`

func missesForProfile(job *tuttiv1.Job) (count int) {
	for _, event := range job.History {
		if strings.Contains(event.Text, "profile") {
			count++
		}
	}
	return count
}

func TestAPieceWhoseProfileOutlastsAnyWindowStartsWithItsPartner(t *testing.T) {
	for prepare, want := range map[string]int{"": 1, "true": 0} {
		t.Run(fmt.Sprint(want, " misses"), func(t *testing.T) {
			s := newSiteWithBadNode(t, 1, withSlowProfile)
			const script = `echo $(date +%s.%N) $TUTTI_START ${MODEL:-none} > began$TUTTI_PIECE`
			spec := s.spec(4, time.Minute, script, script+"; until [ -s began0 ]; do sleep 0.1; done")
			spec.Pieces[0].Script.Login, spec.Pieces[0].Script.Prepare = true, prepare
			job := s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
			var began, agreed float64
			var model string
			must(fmt.Sscan(s.read("began0"), &began, &agreed, &model))(t)
			s.within("the script's start", timeOf(agreed), timeOf(began), startWindow)
			if model != "v2" || missesForProfile(job) != want {
				t.Errorf("it began with the model %s, after %v", model, job.History)
			}
		})
	}
}

func TestASlowProfileMayExportMoreThanASocketHolds(t *testing.T) {
	s := newSiteWithBadNode(t, 1, strings.Replace(withSlowProfile, "MODEL=v2", `A=$(printf %0100000d 0); export B=\$A C=\$A`, 1))
	spec := s.spec(4, time.Minute, `echo ${#C} > began0`, "until [ -s began0 ]; do sleep 0.1; done")
	spec.Pieces[0].Script.Login, spec.Pieces[0].Script.Prepare = true, "true"
	if s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED); strings.TrimSpace(s.read("began0")) != "100000" {
		t.Errorf("its variable had %s bytes", s.read("began0"))
	}
}

func TestAGuestWhoseFolderComesFromASlowProfileStartsWithItsPartner(t *testing.T) {
	t.Parallel()
	if os.Getenv(insideApartName) == "" {
		t.Skip("it replaces the machine's profile and the guest's shell, and so needs " + apartName)
	}
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, coast, time.Millisecond)
	coast.offer(home)
	replace := func(path, text string) {
		check(t, syscall.Mount(writeFile(t, "own", text), path, "", syscall.MS_BIND, ""))
		check(t, os.Chmod(path, 0o644))
		t.Cleanup(func() { check(t, syscall.Unmount(path, syscall.MNT_DETACH)) })
	}
	replace("/etc/profile", fmt.Sprintf("sleep 7; export SCRATCH=%q", coast.work))
	replace("/etc/passwd", strings.ReplaceAll(string(must(os.ReadFile("/etc/passwd"))(t)), "/usr/sbin/nologin", "/bin/sh"))
	spec := home.spec(1, time.Minute, "until [ -s "+coast.work+"/began ]; do sleep 0.1; done")
	script := &tuttiv1.Script{Text: "echo $(date +%s.%N) $TUTTI_START > began", Dir: "$SCRATCH"}
	spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: "coast/petrel", Nodes: 1, Script: script})
	if job := home.finish(home.submit(spec).Id, tuttiv1.State_STATE_COMPLETED); missesForProfile(job) != 1 {
		t.Errorf("it began after %v", job.History)
	}
	var began, agreed float64
	must(fmt.Sscan(coast.read("began"), &began, &agreed))(t)
	home.within("the guest's start", timeOf(agreed), timeOf(began), startWindow)
}

func TestKnownAWorkflowThatRunsOnlyOnceIsLostToASlowProfile(t *testing.T) {
	s := newSiteWithBadNode(t, 1, withSlowProfile)
	spec := s.spec(4, time.Minute, "echo >began", "until [ -s began ]; do sleep 0.1; done")
	spec.Pieces[0].Script.Login, spec.NoRequeue = true, true
	var wrong error
	if job := must(s.client.Wait(s.ctx, s.submit(spec).Id))(t); job.Summary.State != tuttiv1.State_STATE_COMPLETED {
		wrong = errors.New(job.Summary.Reason)
	}
	knownbug.Expect(t, "E91: a launch that fails after its rehearsal loses a no_requeue workflow", wrong)
}

func TestKnownASlowProfileCostsAPieceItsFirstStart(t *testing.T) {
	s := newSiteWithBadNode(t, 1, withSlowProfile)
	spec := s.spec(4, time.Minute, "echo >began", "until [ -s began ]; do sleep 0.1; done")
	spec.Pieces[0].Script.Login = true
	var wrong error
	if job := s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED); missesForProfile(job) > 0 {
		wrong = fmt.Errorf("it began in attempt %d", job.Attempt)
	}
	knownbug.Expect(t, "Q17: a slow profile costs a piece its first start", wrong)
}
