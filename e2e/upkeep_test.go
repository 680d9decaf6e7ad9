package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

func TestDrainsAndWindowsSurviveARestart(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up("--site", writeFile(t, "site.toml", smallSite))
	sh.run(0, "submit", "--piece", "ash:4", "-t", "2h")
	sh.shows(sh.run(2, "drain", "ash[4-5]"), `no node "ash5"`)
	sh.shows(sh.run(0, "drain", "ash[1-2],birch4", "--reason", "bad fans"), `ash\[1-2\] on ash`, `birch4 on birch`)
	sh.shows(sh.run(0, "maintenance", "add", "rack", "--nodes", "ash[1,3]", "--from", "+1h", "--for", "1h"), `1 job may run into it.*1000001001`)
	sh.shows(sh.run(0, "nodes"), `draining +2 .*bad fans +ash\[1-2\]\n`, `drained +1 .*bad fans +birch4\n`)
	sh.run(0, "cancel", "1000001001")
	sh.run(0, "down")
	sh.run(0, "up")

	sh.shows(sh.run(0, "nodes"), `drained +2 .*bad fans +ash\[1-2\]\n`, `bad fans +birch4\n`)
	sh.shows(sh.run(0, "clusters"), `ash .* 4 +0 +0 `, `ash has 2 drained nodes`)
	sh.shows(sh.run(0, "maintenance", "list"), `rack +ash .* ash\[1,3\]\n`)
	sh.run(0, "submit", "--piece", "ash:2", "-t", "2h", "--runtime", "0")
	sh.shows(sh.run(0, "show", "1000002001"), `maintenance rack`)
	sh.run(0, "submit", "--wait", "--piece", "ash:2", "-t", "10m", "--runtime", "0")
	sh.run(0, "maintenance", "remove", "rack")
	sh.run(0, "wait", "1000002001")
	sh.shows(sh.run(0, "show", "1000002001"), `ash\[3-4\]`)
	sh.shows(sh.run(2, "maintenance", "remove", "rack"), `no maintenance window`)
	sh.run(0, "resume", "ash[1-4]", "birch4")
	sh.run(0, "submit", "--wait", "--piece", "ash:4", "--piece", "birch:4", "-t", "1m", "--runtime", "0")
}

func TestAPromiseThatAWindowBreaksIsMadeAgainForAfterIt(t *testing.T) {
	s := newSite(t)
	wide, narrow := s.spec(3, time.Hour, "true", "true"), s.spec(1, time.Hour, "true", "true")
	broken, kept := s.promise(wide, 12*time.Second), s.promise(narrow, 12*time.Second)
	window := &tuttiv1.Window{Name: "rack", Nodes: "ash[1-2]", From: broken.Start + 4, Until: broken.Start + 8}
	must(s.client.Maintain(s.ctx, "ash", &tuttiv1.MaintainRequest{Window: window}))(t)
	s.kill(ash, trace.Leader)

	// Both were promised one start, and only the narrow one can have it.
	if job := s.finish(kept.Id, tuttiv1.State_STATE_COMPLETED); job.Runs[0].Nodes != "ash3" && job.Runs[0].Nodes != "ash4" {
		t.Errorf("it ran on the window's nodes: %v", job)
	}
	job := s.finish(broken.Id, tuttiv1.State_STATE_COMPLETED)
	if job.Summary.Start < window.Until || !strings.Contains(fmt.Sprint(job.History), "maintenance window") {
		t.Errorf("the window ends at %.3f, and the workflow is %v", window.Until, job)
	}
}

// The workflow has its nodes from 2 s before its start.
func TestNothingStartsOnNodesAfterTheCommandThatClosesThem(t *testing.T) {
	t.Parallel()
	for _, command := range [][]string{{"drain", "ash1"}, {"maintenance", "add", "now", "--cluster", "ash", "--from", "+1s", "--for", "1h"}} {
		t.Run(command[0], func(t *testing.T) {
			t.Parallel()
			sh := newShell(t)
			sh.up("--site", writeFile(t, "site.toml", smallSite))
			sh.run(0, "submit", "--piece", "ash:4", "--piece", "birch:1", "-t", "1h", "--begin", "+4s", "--fixed-start")
			for !strings.Contains(sh.run(0, "nodes", "-M", "ash"), "busy") {
				time.Sleep(50 * time.Millisecond)
			}
			sh.run(0, command...)
			back := float64(time.Now().UnixMilli()) / 1000
			var job struct {
				State string
				Start float64
			}
			check(t, json.Unmarshal([]byte(sh.run(0, "show", "1000001000", "--json")), &job))
			if early := job.Start - back; job.State == "promised" && early > 0.1 && early < 7 {
				t.Errorf("it starts %.1f s after the command has returned", early)
			}
		})
	}
}
