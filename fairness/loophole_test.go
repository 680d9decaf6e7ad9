package fairness

import (
	"fmt"
	"testing"

	"tutti/internal/lab/trace"
)

func TestAPieceOnAnIdleClusterGainsNothing(t *testing.T) {
	for _, nodes := range []int32{1, 8, 64} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			var with, without [2]float64
			const seeds = 4
			for seed := range uint64(seeds) {
				w := newWorkload(seed, 48*hour)
				w.saturate("a")
				for i := range 30 {
					at := hour * (2 + float64(i))
					w.add(at, fmt.Sprint("light", i), hour, hour/2, on("a", nodes), on("b", 1))
					if nodes < 64 || i%4 == 0 {
						w.add(at, "u12", hour, hour/2, on("a", nodes), on("b", 1)).ID = fmt.Sprint("heavy", i)
					}
				}
				coupled, uncoupled, _ := w.compare(t)
				for i, who := range []string{"light", "heavy"} {
					with[i] += coupled.meanWait(who) / seeds
					without[i] += uncoupled.meanWait(who) / seeds
				}
			}
			wantAlike(t, "a new user's wait", with[0], without[0])
			wantAlike(t, "a busy user's wait", with[1], without[1])
		})
	}
}

func TestAFloodOfWorkflowsDoesNotShutOutNewcomers(t *testing.T) {
	for name, share := range map[string]func(*workload) float64{
		"ending early":   func(w *workload) float64 { return 0.2 + 0.7*w.Float64() },
		"ending in step": func(*workload) float64 { return 0.5 },
		"to the limit":   func(*workload) float64 { return 1 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorkload(1, 12*hour)
			for range 3000 {
				w.add(0, "flood", hour, hour*share(w), on("a", 4), on("b", 4))
			}
			for i := range 40 {
				w.add(10*hour*w.Float64(), fmt.Sprint("job", i), 10*minute, 5*minute, on("a", 1+w.Int32N(16)))
				w.add(10*hour*w.Float64(), fmt.Sprint("workflow", i), 10*minute, 5*minute, on("a", 1+w.Int32N(16)), on("b", 2))
			}
			coupled, uncoupled, summary := w.compare(t)
			wantAlike(t, "a newcomer's job's wait", coupled.meanWait("job"), uncoupled.meanWait("job"))
			wantAlike(t, "a newcomer's workflow's wait", coupled.meanWait("workflow"), uncoupled.meanWait("workflow"))
			a := summary.Clusters[0]
			t.Logf("cluster a: %.2f%% busy beside %.2f%%", 100*a.Utilisation, 100*a.Uncoupled.Utilisation)
			if a.Utilisation < a.Uncoupled.Utilisation-0.01 || summary.Agreements.Withdrawn != 0 {
				t.Errorf("the site did not stay full, or some of %d promises were withdrawn", summary.Agreements.Withdrawn)
			}
		})
	}
}

func TestBookingAndCancellingGainsNothing(t *testing.T) {
	t.Parallel()
	var waits [2]float64
	var ordinary float64
	const seeds = 4
	for i := range uint64(2 * seeds) {
		w := newWorkload(i/2, 48*hour)
		w.saturate("a")
		for at := 2 * hour; at < 30*hour; at += 2 * hour {
			if i%2 == 1 {
				decoy := w.add(at-20*minute, "sly", 2*hour, 2*hour, on("a", 64), on("b", 1))
				decoy.ID = "decoy" + decoy.ID
				w.Lines = append(w.Lines, &trace.Line{At: at, Cancel: decoy.ID})
			}
			w.add(at, "sly", hour, hour/2, on("a", 32))
		}
		waits[i%2] += w.play(t, false).meanWait("sly") / seeds
		if i%2 == 1 {
			ordinary += w.play(t, true).meanWait("sly") / seeds
		}
	}
	// Any wide job drains nodes while it is queued, so that is the fair comparison.
	if t.Logf("%.1f min with ordinary jobs as the decoys", ordinary/minute); waits[1] < ordinary-2*minute {
		t.Error("a cancelled booking gained more than a cancelled job")
	}
	t.Logf("%.1f min with cancelled bookings, and %.1f min without", waits[1]/minute, waits[0]/minute)
	if waits[1] < min(0.8*waits[0], waits[0]-10*minute) {
		t.Error("cancelled bookings got their owner's jobs started sooner")
	}
}
