package audit

import (
	"path/filepath"
	"strings"
	"testing"

	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// A scheduler with each of these faults made the records. Their pass lines are left out.
func TestFaultsOfOrderAreCaughtWithoutSamples(t *testing.T) {
	for name, want := range map[string]string{
		"waiting":        `"low" started at 20.000, and took nodes until 86420.000 that "w"`,
		"waiting-narrow": `"low" started at 20.000, and took nodes until 86420.000 that "w"`,
		"waiting-equal":  `"low" started at 20.000, and took nodes until 86420.000 that "w"`,
		"displaced":      `"low" started at 10.000, and took nodes until 3010.000 that "w"`,
		"absence":        `"low" started at 30.000, and took nodes until 86430.000 that "high"`,
		"restart":        `"low" started at 31.652, and took nodes until 86431.652 that "high"`,
		"drain":          `"low" started at 20.000, and took nodes until 86420.000 that "w"`,
		"arrival":        `"small" was waiting at 15.001`,
		"move":           `"w" was promised 107.000, which was given up`,
	} {
		r, err := record.Load(filepath.Join("testdata", name+".jsonl"))
		if err != nil {
			t.Fatal(err)
		}
		if err := Check(r).Err(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// overtaken has "low" take one of a's nodes for a day at 1000. "high" wants all eight, and "first" has one until 1120.
func overtaken() draft {
	d := draft{&record.Record{Site: good().Site, Stop: &record.Stop{At: 1100}}}
	d.addJob("first", "ann", 0, record.Running, trace.Piece{Cluster: "a", Nodes: 1})
	d.addJob("high", "bob", 1, record.Pending, trace.Piece{Cluster: "a", Nodes: 8})
	d.addJob("low", "cat", 1000, record.Running, trace.Piece{Cluster: "a", Nodes: 1})
	d.submit("first").Limit, d.submit("high").Priority, d.submit("low").Limit = 1120, 1, 86400
	d.Runs = []record.Run{
		{ID: "first", Attempt: 1, Cluster: "a", Nodes: "a1", Outcome: record.Running},
		{ID: "low", Attempt: 1, Cluster: "a", Nodes: "a2", Start: 1000.1, Outcome: record.Running},
	}
	return d
}

func TestOnlyADelayThatIsCertainIsBlamed(t *testing.T) {
	away := func(at float64) func(draft) {
		return func(d draft) { d.Faults = []record.Fault{{At: at, NodeDown: "a8", For: 5000}} }
	}
	for name, c := range map[string]struct {
		blamed bool
		change func(draft)
	}{
		"as it is":                {true, func(draft) {}},
		"it ends in time":         {false, func(d draft) { d.submit("low").Limit = 100 }},
		"it fits beside":          {false, func(d draft) { d.submit("high").Pieces[0].Nodes, d.submit("high").Begin = 7, new(1120.0) }},
		"it ranks higher":         {false, func(d draft) { d.submit("low").Priority = 2 }},
		"the other has just come": {false, func(d draft) { d.submit("high").Due, d.submit("high").Replied = 999, 999.1 }},
		"a node has just left":    {true, away(500)},
		"a node is still absent":  {true, away(300)},
		"a node stays away":       {false, away(270)},
		"a window comes first": {false, func(d draft) {
			d.Upkeep = []record.Upkeep{{Upkeep: trace.Upkeep{Maintenance: "a8"}, Cluster: "a", Answer: record.OK, Begin: new(1130.0), For: 90000}}
		}},
	} {
		d := overtaken()
		c.change(d)
		if v := Check(d.Record).Promises[3]; v.OK() == c.blamed {
			t.Errorf("%s: got %+v", name, v)
		}
	}
}

// "high" fits beside either "long" or "low", once "first" has ended.
func TestAPreemptibleRunThatIsStoppingIsInTheWayOnlyForItsGrace(t *testing.T) {
	for _, c := range []struct {
		told                float64
		preemptible, blamed bool
	}{{990, true, false}, {990, false, true}, {1001, true, true}} {
		d := overtaken()
		d.addJob("long", "dan", 0, record.Running, trace.Piece{Cluster: "a", Nodes: 1})
		d.submit("long").Limit, d.submit("long").Grace, d.submit("high").Pieces[0].Nodes = 86400, new(20.0), 7
		d.submit("long").Preemptible = c.preemptible
		d.Runs = append(d.Runs, record.Run{ID: "long", Attempt: 1, Cluster: "a", Nodes: "a3", Told: &c.told, Outcome: record.Running})
		if err := Check(d.Record).Err(); (err != nil && strings.Contains(err.Error(), "ranks higher, needed by")) != c.blamed {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestAJointStartMayBeNoLaterThanItNeedBe(t *testing.T) {
	for joint, blamed := range map[int64]bool{1125: false, 1200: true} {
		d := overtaken()
		d.Runs, d.Submits, d.Finals = d.Runs[:1], d.Submits[:2], d.Finals[:2]
		d.submit("high").Pieces = append(d.submit("high").Pieces, trace.Piece{Cluster: "b", Nodes: 1})
		part := entry(2, []string{"bob"}, []float64{0}, 8, 112, joint)
		part.Part, part.Priority, part.NotBefore = true, 1, joint*second
		d.Passes = []record.Pass{{Cluster: "a", At: 500, Plan: &wire.Pass{Now: 500 * second, Capacity: []int32{5, 3}, Entries: []*wire.Pass_Entry{part}}}}
		d.Passes[0].Plan.Spans = []*wire.Pass_Span{{Job: 1, Until: 1125 * second, Take: []int32{1, 0}}}
		if v := Check(d.Record).Promises[3]; v.OK() == blamed {
			t.Errorf("at %d: got %+v", joint, v)
		}
	}
}
