package slurmsim

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/bridge"
)

// Each file is what squeue showed on a busy Slurm 22.05 of 128 nodes, at the time in its name, just after a pass.
// A line has a job's id, state, priority, planned start or end, limit, size, and planned or own nodes.
// Jobs may have ended, come or changed rank since the pass, so not every plan can agree.
func TestBackfillPlansMuchAsARealSlurmDid(t *testing.T) {
	files, _ := filepath.Glob("testdata/squeue-*.txt") // The pattern is well formed.
	var planned, same, near int
	for _, file := range files {
		var now int64
		text, err := os.ReadFile(file)
		if _, scanErr := fmt.Sscanf(filepath.Base(file), "squeue-%d.txt", &now); err != nil || scanErr != nil {
			t.Fatal(err, scanErr)
		}
		clock := NewTime(core.Time(now) * core.Time(time.Second))
		c, want := New(Config{Name: "n", Nodes: 128, Clock: clock}), map[uint64]core.Time{}
		for line := range strings.Lines(strings.ReplaceAll(string(text), "N/A", "0")) {
			j := job{program: Sleep(clock, time.Hour, false)}
			var state, nodes string
			var at core.Time
			if _, err := fmt.Sscan(line, &j.ID, &state, &j.Priority, &at, &j.Limit, &j.Size, &nodes); err != nil {
				t.Fatal(line, err)
			}
			if at, j.Limit = at*core.Time(time.Second), j.Limit*time.Minute; state == "PENDING" {
				j.State, want[j.ID], c.queue = bridge.Queued, at, append(c.queue, &j)
			} else {
				j.State, j.End, j.Nodes = bridge.Running, at, c.places(nodes)
				c.jobs = append(c.jobs, j)
			}
		}
		slices.SortFunc(c.queue, byRank)
		c.backfill()
		for _, j := range c.queue {
			if want[j.ID] == 0 {
				continue
			}
			if planned++; j.Start == want[j.ID] {
				same++
			}
			if j.Start.Sub(want[j.ID]).Abs() <= time.Minute {
				near++
			}
		}
	}
	if t.Logf("of %d plans, %d are for the same second, and %d within a minute", planned, same, near); planned < 1900 || same < planned*3/4 || near < planned*9/10 {
		t.Error("that is too few")
	}
}
