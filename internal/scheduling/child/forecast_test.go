package child

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// busy keeps the cluster overloaded for a while, and returns each job's start.
func (r *rig) busy(after func(id uint64)) (starts []float64) {
	random := rand.New(rand.NewPCG(3, 4))
	var ids []uint64
	for i := range 300 {
		r.until(float64(20 * i))
		limit := float64(100 + random.IntN(200))
		ids = append(ids, r.submit(spec(string(rune('a'+random.IntN(5))), 1+random.Int32N(8), limit, limit*random.Float64())))
		after(ids[i])
	}
	r.until(1e5)
	for _, job := range call[*tuttiv1.ListResponse](r, &tuttiv1.ListRequest{Ids: ids}).Jobs {
		starts = append(starts, job.Start)
	}
	return starts
}

func TestWhatHasBeenLearnedChangesNoStart(t *testing.T) {
	var forecasts [2][]float64
	watch := func(r *rig, seen *[]float64) func(uint64) {
		return func(id uint64) {
			*seen = append(*seen, call[*tuttiv1.GetResponse](r, &tuttiv1.GetRequest{Id: id}).Job.Summary.Forecast.GetLikely())
		}
	}
	novice, expert := newRig(t), newRig(t)
	first := novice.busy(watch(novice, &forecasts[0]))
	row := novice.host.Rows[core.NumberKey(tableForecast)].(*rows.ChildForecast)
	expert.forecaster.Restore(&rows.ChildForecast{Weights: row.Weights, Use: 0.9})
	second := expert.busy(watch(expert, &forecasts[1]))
	if slices.Equal(forecasts[0], forecasts[1]) || !slices.Equal(first, second) {
		t.Errorf("the same forecasts: %v; the same starts: %v", slices.Equal(forecasts[0], forecasts[1]), slices.Equal(first, second))
	}
}

func TestANewLeaderKeepsTheModel(t *testing.T) {
	r := newRig(t)
	untrained := *r.forecaster.Model()
	r.busy(func(uint64) {})
	learned := *r.forecaster.Model()
	r.lead(r.site)
	if got := *r.forecaster.Model(); got == untrained || got != learned {
		t.Errorf("untrained: %v; as it was: %v", got == untrained, got == learned)
	}
}

func TestForecastsGoByTheOwnersHabitsThroughAChangeOfLeader(t *testing.T) {
	r := newRig(t)
	for i := range 3 {
		r.submit(spec("hasty", 16, 36_000, 600))
		r.until(float64(601 * (i + 1)))
	}
	r.submit(spec("hasty", 16, 36_000, 600))
	next := spec("next", 16, 100, 100)
	next.Key = "once"
	submitted := call[*tuttiv1.SubmitResponse](r, &tuttiv1.SubmitRequest{Spec: next}).Job
	wantLikely := func(what string, f *tuttiv1.Forecast, want float64) {
		t.Helper()
		if math.Abs(f.GetLikely()-zero.Seconds()-want) > 10 || f.Latest < f.Likely {
			t.Errorf("%s gives %.0f, want %.0f", what, f.GetLikely()-zero.Seconds(), want)
		}
	}
	wantLikely("the submission", submitted.Forecast, 2403)
	wantLikely("its retry", call[*tuttiv1.SubmitResponse](r, &tuttiv1.SubmitRequest{Spec: next}).Job.Forecast, 2403)
	r.until(2000)
	r.lead(r.site)
	r.want(submitted.Id, "pending", 1803+36_005)
	wantLikely("a listing", call[*tuttiv1.ListResponse](r, &tuttiv1.ListRequest{User: "next"}).Jobs[0].Forecast, 2403)
	wantLikely("a plan", call[*tuttiv1.PlanResponse](r, &tuttiv1.PlanRequest{Spec: spec("next", 16, 100, 100)}).Forecast, 2405)
}

func TestNoForecastLiesInAMaintenanceWindowOrWithoutNodes(t *testing.T) {
	r := newRig(t)
	first := call[*tuttiv1.SubmitResponse](r, &tuttiv1.SubmitRequest{Spec: spec("u", 16, 1000, 1000)}).Job
	if f := first.Forecast; f.GetLikely() != zero.Seconds() || f.Latest != f.Likely {
		t.Errorf("a job that starts at once was told %v", f)
	}
	window := &tuttiv1.Window{Name: "power", From: zero.Seconds() + 1100, Until: zero.Seconds() + 90_000}
	call[*tuttiv1.MaintainResponse](r, &tuttiv1.MaintainRequest{Window: window})
	second := call[*tuttiv1.SubmitResponse](r, &tuttiv1.SubmitRequest{Spec: spec("u", 16, 900, 900)}).Job
	if second.Forecast.GetLikely() < window.Until {
		t.Errorf("a job that cannot end before the window was told %v", second.Forecast)
	}
	call[*tuttiv1.DrainResponse](r, &tuttiv1.DrainRequest{Nodes: "a01"})
	r.until(90_001)
	if job := call[*tuttiv1.GetResponse](r, &tuttiv1.GetRequest{Id: second.Id}).Job.Summary; job.Forecast != nil {
		t.Errorf("a job with too few nodes is %v", job)
	}
}

// This is all that a forecast adds to a submission, on the loop and off it. The last job is far
// beyond any rehearsal.
func BenchmarkTheForecastOfASubmission(b *testing.B) {
	for _, queued := range []int{10_000, 1_000_000} {
		b.Run(fmt.Sprint(queued), func(b *testing.B) {
			r := newRig(&testing.T{})
			var j *job
			for i := range queued {
				j = newJob(r.cluster, &rows.ChildJob{Id: core.JobID(1, uint64(i+1)), Spec: spec(fmt.Sprint("u", i%2*(i%2000)), 1, 3600, 1)})
				r.addJob(j)
				r.planner.Add(&j.Entry)
			}
			for b.Loop() {
				r.host.Time += core.Time(100 * time.Microsecond)
				k := r.conditions()
				k.prospectOf(&j.Entry, r.situationNow(k, &j.Entry, r.rehearse(&j.Entry)))
			}
		})
	}
}
