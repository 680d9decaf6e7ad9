package sim_test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/lab/audit"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func playAbroad(t *testing.T, full bool, lines string) *record.Record {
	t.Helper()
	played := playUnaudited(t, full, lines)
	if err := audit.Check(played).Err(); err != nil {
		t.Fatal(err)
	}
	return played
}

// playUnaudited plays a trace on three facilities, whose clocks differ by minutes. North has ash, south beech and west cedar.
func playUnaudited(t *testing.T, full bool, lines string, more ...*trace.Line) *record.Record {
	t.Helper()
	text := "name = \"three\"\n[policy]\nhorizon = \"1h\"\n"
	for _, names := range [][2]string{{"north", "ash"}, {"south", "beech"}, {"west", "cedar"}} {
		text += fmt.Sprintf("[[cluster]]\nname = %q\n[[cluster.nodes]]\nnames = \"%[1]s[1-4]\"\ncpus = 1\nmemory = \"1G\"\n", names[1])
		text += fmt.Sprintf("[[facility]]\nname = %q\nclusters = [%q]\nround_trip = \"45ms\"\n", names[0], names[1])
	}
	s, err := site.Parse("site.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "trace.jsonl")
	if err := os.WriteFile(path, []byte(lines), 0o600); err != nil {
		t.Fatal(err)
	}
	load, err := trace.Load(path, s)
	if err != nil {
		t.Fatal(err)
	}
	load.Lines = append(load.Lines, more...)
	played, err := sim.Play(s, load, sim.Options{Full: full, Ahead: map[string]time.Duration{"south": 7 * time.Minute, "west": -3 * time.Minute}})
	if err != nil {
		t.Fatal(err)
	}
	return played
}

// wide returns a job line that needs all the nodes of some clusters.
func wide(id, home string, runtime float64, more string, clusters ...string) string {
	pieces := `{"cluster":"` + strings.Join(clusters, `","nodes":4},{"cluster":"`) + `","nodes":4}`
	return fmt.Sprintf(`{"at":1,"id":%q,"user":"of-%s","home":%[2]q,"limit":%g,"runtime":%g,%s"pieces":[%s]}`+"\n", id, home, runtime+5, runtime, more, pieces)
}

func checkAllCompleted(t *testing.T, played *record.Record) {
	t.Helper()
	for _, final := range played.Finals {
		if final.State != record.Completed {
			t.Errorf("%s is %s", final.ID, final.State)
		}
	}
}

func TestHomesThatWantTheSameNodesAtTheSameInstantAllGetThem(t *testing.T) {
	for name, lines := range map[string]string{
		"two":    wide("n", "north", 10, "", "ash", "beech") + wide("s", "south", 10, "", "ash", "beech"),
		"a ring": wide("n", "north", 10, "", "ash", "beech") + wide("s", "south", 10, "", "beech", "cedar") + wide("w", "west", 10, "", "cedar", "ash"),
		"all": wide("n", "north", 10, "", "ash", "beech", "cedar") + wide("s", "south", 10, "", "ash", "beech", "cedar") +
			wide("w", "west", 10, "", "ash", "beech", "cedar"),
	} {
		for _, full := range []bool{false, true} {
			played := playAbroad(t, full, lines+`{"at":120,"stop":true}`)
			checkAllCompleted(t, played)
			first := map[string]bool{}
			for _, p := range played.Promises {
				if !first[p.ID] && p.At > 6 {
					t.Errorf("%s: %s was first promised after %.3f s", name, p.ID, p.At-1)
				}
				first[p.ID] = true
			}
		}
	}
}

func TestAGuestIsInItsTracesAccountThoughTheSiteFileListsNone(t *testing.T) {
	const own = `{"at":%d,"id":"j%[1]d","user":"olga","limit":%d,"runtime":%[2]d,"pieces":[{"cluster":"beech","nodes":1}]}` + "\n"
	played := playAbroad(t, false, fmt.Sprintf(own, 0, 9000)+wide("a", "north", 10, `"account":"physics",`, "beech")+fmt.Sprintf(own, 500, 10)+`{"at":600,"stop":true}`)
	var owners []string
	for _, pass := range played.Passes {
		for _, entry := range pass.Plan.Entries {
			owners = append(owners, entry.Owner[0])
		}
	}
	if !slices.Contains(owners, "account physics") {
		t.Errorf("its jobs were ranked under %v", owners)
	}
}

func TestAPromiseOutlivesTheLossOfEachSitesLeader(t *testing.T) {
	played := playAbroad(t, true, wide("w", "west", 30, `"begin":20,`, "ash", "beech")+
		`{"at":10,"fault":"kill","target":"west","who":"leader","for":5}
{"at":14,"fault":"kill","target":"north","who":"leader","for":5}
{"at":30,"fault":"pause","target":"south","who":"leader","for":8}
{"at":70,"stop":true}`)
	checkAllCompleted(t, played)
	for _, run := range played.Runs {
		if run.Attempt != 1 || run.Start < 19.75 || run.Start > 20.25 {
			t.Errorf("attempt %d started on %s at %.3f", run.Attempt, run.Cluster, run.Start)
		}
	}
}

func TestAFacilityThatIsCutOffIsFreeOfHoldsWithinHalfAMinute(t *testing.T) {
	played := playAbroad(t, true, wide("w", "north", 10, `"begin":100,`, "ash", "beech")+
		`{"at":10,"fault":"isolate","target":"south","who":"cluster","for":120}
{"at":200,"stop":true}`)
	checkAllCompleted(t, played)
	for _, hold := range played.Holds {
		if hold.Placed < 10 && *hold.Released > 40 {
			t.Errorf("the hold on %s lasted until %.3f", hold.Cluster, *hold.Released)
		}
	}
}

func TestPiecesStartTogetherThoughAHostsTimeMovesAfterThePromise(t *testing.T) {
	for _, faults := range [][]*trace.Line{
		{{At: 2, Fault: sim.Drift, By: 900, For: 900}},
		{{At: 2, Fault: sim.Drift, By: -900, For: 900}},
		{{At: 2, Fault: sim.Drift, By: 900, For: 900, Target: "north"}},
		{{At: 5, Fault: trace.Skew, By: -20, For: 900}, {At: 20, Fault: sim.PowerCut, For: 2}},
		{{At: 5, Fault: trace.Skew, By: 1, For: 900}, {At: 20, Fault: sim.PowerCut, For: 2}},
		{{At: 5, Fault: trace.Skew, By: 20, For: 900, Target: "north"}, {At: 20, Fault: sim.PowerCut, For: 2, Target: "north"}},
		{{At: 5, Fault: trace.Skew, By: 20, For: 900}, {At: 20, Fault: sim.PowerCut, For: 2}},
		{{At: 5, Fault: trace.Skew, By: 20, For: 900}, {At: 6, Fault: sim.PowerCut, For: 2}},
	} {
		for _, fault := range faults {
			fault.Target, fault.Who = cmp.Or(fault.Target, "south"), trace.WholeCluster
		}
		played := playUnaudited(t, true, wide("w", "north", 5, `"begin":600,`, "ash", "beech")+`{"at":680,"stop":true}`, faults...)
		checkAllCompleted(t, played)
		if err := audit.Check(played).Err(); err != nil {
			t.Error(err)
		}
		// A drift keeps the promise. After a step it may be made again, but at once.
		if last := played.Promises[len(played.Promises)-1]; last.At > 60 || faults[0].Fault == sim.Drift && last.Attempt != 1 {
			t.Errorf("after %s at %s, the promises are %v", faults[0].Fault, faults[0].Target, played.Promises)
		}
		first, last := played.Runs[0], played.Runs[len(played.Runs)-1]
		if last.Start-first.Start > 0.1 {
			t.Errorf("after %s, its pieces started at %.3f and %.3f", faults[0].Fault, first.Start, last.Start)
		}
	}
}

func TestAJobMayPassItsOwnersEarlierOneThatHasALongerGrace(t *testing.T) {
	const job = `{"at":%d,"id":%q,"user":%q,"limit":%d,"runtime":%[4]d,%s"pieces":[{"cluster":"ash","nodes":%d}]}` + "\n"
	played := playAbroad(t, false, fmt.Sprintf(job, 0, "running", "a", 100, "", 3)+fmt.Sprintf(job, 1, "wide", "b", 100, `"priority":1,`, 4)+
		fmt.Sprintf(job, 2, "graceful", "c", 60, `"grace":60,`, 1)+fmt.Sprintf(job, 3, "plain", "c", 60, "", 1)+`{"at":50,"stop":true}`)
	if len(played.Runs) != 2 || !slices.ContainsFunc(played.Runs, func(run record.Run) bool { return run.ID == "plain" }) {
		t.Errorf("the runs are %v", played.Runs)
	}
}
