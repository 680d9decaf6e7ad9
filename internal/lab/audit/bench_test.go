package audit

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/plan"
)

// BenchmarkCheck audits four lines for each job.
func BenchmarkCheck(b *testing.B) {
	const jobs, slots, width = 500_000, 750, 8
	d := draft{&record.Record{Stop: &record.Stop{At: jobs}}}
	for i := range jobs {
		id, start, first := fmt.Sprint("j", i), float64(i/slots*100), i%slots*width+1
		d.addJob(id, fmt.Sprint("u", i%1800), start-10, record.Completed, trace.Piece{Cluster: "a", Nodes: width})
		d.addRun(id, 1, fmt.Sprintf("a[%d-%d]", first, first+width-1), start, start+99, record.Completed)
		d.Runs[i].Count = width
		d.ask(id, start+50, record.Running)
	}
	for b.Loop() {
		if report := Check(d.Record); !report.OK() {
			b.Fatal(report)
		}
	}
}

// plannedPass returns a sample in which the real planner has planned every entry.
func plannedPass(entries int) *wire.Pass {
	random := rand.New(rand.NewPCG(1, 1))
	pass := &wire.Pass{Capacity: []int32{4500, 1500}}
	var line plan.Pass
	line.Reset(plan.NewTimeline(pass.Capacity), 0)
	for i := range entries {
		need := plan.Need{Nodes: 1 + random.Int32N(1024)>>random.IntN(12), Classes: []int32{0, 1}}
		length := (600 + random.Int64N(86400)>>random.IntN(6)) * second
		start, _ := line.Find([]plan.Need{need}, 0, plan.Never, length)
		take, _ := line.Take([]plan.Need{need}, start, length, nil)
		line.Reserve(start, start+length, take)
		pass.Entries = append(pass.Entries, &wire.Pass_Entry{
			Job: uint64(i), Needs: []*wire.Pass_Need{{Nodes: need.Nodes, Classes: need.Classes}},
			Length: length, Start: start, Started: start == 0,
		})
	}
	return pass
}

func BenchmarkReplan(b *testing.B) {
	pass := plannedPass(40000)
	for b.Loop() {
		if err := replan(pass); err != nil {
			b.Fatal(err)
		}
	}
}

func TestReplanAgreesWithThePlanner(t *testing.T) {
	if err := replan(plannedPass(2000)); err != nil {
		t.Error(err)
	}
}
