package scenarios

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/lab/audit"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func at(seconds float64, line *trace.Line) *trace.Line {
	line.At = seconds
	return line
}

// playOnFour plays lines on clusters a to d, of 256 nodes. Wendy has used more than anyone else.
func playOnFour(t *testing.T, lines ...*trace.Line) result {
	t.Parallel()
	text := "name = 'four'\n"
	for _, name := range []string{"a", "b", "c", "d"} {
		text += fmt.Sprintf("[[cluster]]\nname = '%[1]s'\n[[cluster.nodes]]\nnames = '%[1]s[1-256]'\ncpus = 1\nmemory = '1G'\n", name)
		lines = append(lines, at(0, job("used-"+name, "wendy", 10, on(name, 256))))
	}
	config, err := site.Parse("four.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	slices.SortStableFunc(lines, func(a, b *trace.Line) int { return cmp.Compare(a.At, b.At) })
	played, err := sim.Play(config, &trace.Trace{Stop: 3 * hour, Lines: lines}, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if report := audit.Check(played); !report.OK() {
		t.Errorf("the audit failed:\n%v", report)
	}
	return result{Record: played, t: t}
}

// busyFor40Minutes fills clusters with two jobs each of a higher priority.
func busyFor40Minutes(from float64, clusters ...string) (lines []*trace.Line) {
	for _, name := range clusters {
		for i := range 2 {
			lines = append(lines, at(from, ranked(1, job(fmt.Sprint("boss-", name, i), "boss", 20*minute, on(name, 256)))))
		}
	}
	return lines
}

// A workflow that has been promised its start keeps it from a newcomer who ranks higher, and one that has not is pushed back.
const promised, pushedBack = 40 * minute, 60 * minute

func newcomer() *trace.Line { return at(10*minute, job("newcomer", "nia", 20*minute, on("d", 256))) }

func TestOnlyANarrowWorkflowOnManyBusyClustersIsPromisedFromFarOff(t *testing.T) {
	for _, c := range []struct {
		name  string
		nodes int32
		busy  []string
		start float64
	}{
		{"narrow", 21, []string{"a", "b", "c", "d"}, promised},
		{"wide", 22, []string{"a", "b", "c", "d"}, pushedBack},
		{"one cluster is idle", 1, []string{"b", "c", "d"}, pushedBack},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := at(30, job("w", "wendy", minute, on("a", 1), on("b", 1), on("c", 1), on("d", c.nodes)))
			playOnFour(t, append(busyFor40Minutes(20, c.busy...), w, newcomer())...).wantStart("w", c.start, c.start+minute)
		})
	}
}

// Cluster d is free until 40 s, and c from 9 minutes on. So each part has its turn, but not at one time.
func missedTurns(w *trace.Line) []*trace.Line {
	return append(busyFor40Minutes(40, "d"), w, newcomer(),
		at(20, ranked(1, job("first", "boss", 3*minute, on("c", 256)))), at(20, ranked(1, job("second", "boss", 6*minute, on("c", 256)))))
}

func TestATinyWorkflowIsPromisedFromFarOffOnceEachPartHasHadItsTurn(t *testing.T) {
	for _, c := range []struct {
		name             string
		nodes            int32
		submitted, start float64
	}{
		{"tiny", 4, 30, promised},
		{"narrow", 5, 30, pushedBack},
		{"one part has had no turn", 4, 50, pushedBack},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := at(c.submitted, job("w", "wendy", minute, on("c", 1), on("d", c.nodes)))
			playOnFour(t, missedTurns(w)...).wantStart("w", c.start, c.start+minute)
		})
	}
}

func TestAFloodIsPromisedOnlyItsOwnersAllowanceFromFarOff(t *testing.T) {
	lines := append(busyFor40Minutes(20, "a", "b", "c", "d"), newcomer())
	pieces := []trace.Piece{on("a", 8), on("b", 8), on("c", 8), on("d", 8)}
	for i := range 30 {
		lines = append(lines, at(30, job(fmt.Sprint("flood", i), "wendy", 20*minute, pieces...)))
	}
	r := playOnFour(t, append(lines, at(minute, job("other", "otto", 20*minute, pieces...)))...)
	early := map[string]bool{}
	for _, p := range r.Promises {
		if p.At < 10*minute {
			early[p.ID] = true
		}
	}
	// A horizon's work is that of eight of them.
	if !early["other"] || len(early) != 1+8 {
		t.Errorf("promised early: %v", early)
	}
}
