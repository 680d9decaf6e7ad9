package scenarios

import (
	"fmt"
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/lab/audit"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// Cluster d has 40 minutes of higher work queued, and a higher job arrives after 10.
func TestOnlyANarrowWorkflowOnManyClustersIsPromisedFromFarOff(t *testing.T) {
	text := "name = 'four'\n"
	for _, name := range []string{"a", "b", "c", "d"} {
		text += fmt.Sprintf("[[cluster]]\nname = '%[1]s'\n[[cluster.nodes]]\nnames = '%[1]s[1-64]'\ncpus = 1\nmemory = '1G'\n", name)
	}
	config, err := site.Parse("four.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	at := func(seconds float64, line *trace.Line) *trace.Line {
		line.At = seconds
		return line
	}
	for _, c := range []struct {
		name   string
		pieces []trace.Piece
		start  float64
	}{
		{"narrow", []trace.Piece{on("a", 1), on("b", 1), on("c", 1), on("d", 2)}, 40 * minute},
		{"wide", []trace.Piece{on("a", 1), on("b", 1), on("c", 1), on("d", 3)}, 60 * minute},
		{"three clusters", []trace.Piece{on("b", 1), on("c", 1), on("d", 2)}, 60 * minute},
	} {
		t.Run(c.name, func(t *testing.T) {
			played, err := sim.Play(config, &trace.Trace{Stop: 2 * hour, Lines: []*trace.Line{
				at(0, job("used", "wendy", 10, on("d", 64))),
				at(20, ranked(1, job("first", "boss", 20*minute, on("d", 64)))),
				at(21, ranked(1, job("second", "boss", 20*minute, on("d", 64)))),
				at(30, job("w", "wendy", minute, c.pieces...)),
				at(10*minute, job("newcomer", "nia", 20*minute, on("d", 64))),
			}}, sim.Options{})
			if err != nil {
				t.Fatal(err)
			}
			if report := audit.Check(played); !report.OK() {
				t.Errorf("the audit failed:\n%v", report)
			}
			result{Record: played, t: t}.wantStart("w", c.start, c.start+minute)
		})
	}
}
