package explore

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestSeedsWithStagingKeepEveryPromise(t *testing.T) {
	t.Parallel()
	// A listing comes in a new leader's first batch.
	if result := Run(288232575174967468, nil); result.Err != nil {
		t.Error(result.Err)
	}
	for _, bits := range []uint64{stagingSeeds, stagingSeeds | facilitySeeds} {
		Many(t.Context(), bits, 30, runtime.GOMAXPROCS(0), func(result Result) {
			if result.Err != nil {
				t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
			}
		})
	}
}

// backedUpResults has the parent backed up as results begin to come, and counts how often they arrive.
type backedUpResults struct {
	sim     *sim.Sim
	asked   bool
	backup  *sim.Backup
	arrived int
}

func (b *backedUpResults) Size(order *wire.CopyOrder) time.Duration {
	if order.Results && !b.asked {
		b.asked = true
		b.sim.At(b.sim.Now(), func() { b.sim.BackUp(core.ParentGroup, func(backup *sim.Backup) { b.backup = backup }) })
	}
	return 5 * time.Second
}

func (b *backedUpResults) Copied(order *wire.CopyOrder) string {
	if order.Results {
		b.arrived++
	}
	return ""
}

func TestARestoreCopiesNoResultsAgain(t *testing.T) {
	t.Parallel()
	r, files := newRun(stagingSeeds), &backedUpResults{}
	err := r.prepare(r.drawPair(2, 2), func() *trace.Trace { return &trace.Trace{Stop: 200} }, nil)
	if err == nil {
		files.sim, err = sim.New(r.site, r.trace, sim.Options{Full: true, Files: files})
	}
	if err != nil {
		t.Fatal(err)
	}
	s := files.sim
	defer s.Close()
	s.Start()
	piece := &tuttiv1.Piece{Cluster: "ash", Nodes: 1, Script: &tuttiv1.Script{Text: "true", StageOut: []string{"results"}}}
	job, err := sim.Ask[*tuttiv1.SubmitResponse](s, core.ParentGroup, &tuttiv1.SubmitRequest{Spec: &tuttiv1.JobSpec{Limit: 1, StageDir: "/home", Pieces: []*tuttiv1.Piece{piece}}})
	if s.RunUntil(60); err != nil || files.arrived != 1 {
		t.Fatal(err, files.arrived)
	}
	s.At(61, func() { s.Restore(files.backup, 1) })
	s.RunUntil(200)
	got, err := sim.Ask[*tuttiv1.GetResponse](s, core.ParentGroup, &tuttiv1.GetRequest{Id: job.Job.Id})
	if files.arrived != 1 || !strings.Contains(got.GetJob().GetSummary().GetReason(), "tutti fetch") {
		t.Error(files.arrived, got, err)
	}
}
