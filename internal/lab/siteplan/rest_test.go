package siteplan

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// chatter counts the aims in a simulation's log.
type chatter int

func (c *chatter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("{aims:")) {
		*c++
	}
	if *events {
		return os.Stderr.Write(line)
	}
	return len(line), nil
}

// A sighting is what the site showed once it had had time to settle, and how many aims it was still sending.
type sighting struct {
	at     float64
	starts map[uint64]time.Duration
	// A submission that had to look for a new leader arrived after later ones.
	submitted map[uint64]time.Duration
	chatter   chatter
}

// A failed move is tried again within a minute, and one move can lead to the next.
const settling, quiet = 200, 20

func (w *world) settle(log *chatter) sighting {
	w.RunUntil(w.Now() + settling)
	*log = 0
	w.RunUntil(w.Now() + quiet)
	seen := sighting{w.Now(), map[uint64]time.Duration{}, map[uint64]time.Duration{}, *log}
	for group := range len(w.site.Clusters) + 1 {
		list, err := sim.Ask[*tuttiv1.ListResponse](w.Sim, group, &tuttiv1.ListRequest{})
		if err != nil {
			w.t.Fatal(err)
		}
		for _, job := range list.Jobs {
			seen.starts[job.Id] = core.TimeOf(job.Start).Sub(w.Zero())
			seen.submitted[job.Id] = core.TimeOf(job.Submitted).Sub(w.Zero())
		}
	}
	return seen
}

// upset sends a few submissions and cancels, together or some seconds apart. Nothing ends by itself while the test lasts.
func (w *world) upset() {
	at, gap := w.Now(), []float64{0.001, 0.3, 3}[w.IntN(3)]
	for range 1 + w.IntN(12) {
		if at += gap; w.IntN(4) == 0 {
			recent := w.lines[max(0, len(w.lines)-30):]
			w.send(at, &trace.Line{Cancel: recent[w.IntN(len(recent))].ID})
			continue
		}
		limit := hour * (2 + 8*w.Float64())
		if l := w.submitAny(at, limit, limit); w.IntN(12) == 0 {
			l.Begin = new(hour * (2 + 20*w.Float64()))
		}
	}
	w.RunUntil(at)
}

// differences lists what a site at rest has wrong. Times may be off by what messages take.
func (w *world) differences(p *Plan, seen sighting) (all []string) {
	// A part lists only its first 32 gaps, which in these queues reach over two weeks ahead.
	const blur, exactFor = 100 * time.Millisecond, 14 * 24 * time.Hour
	now := p.state.Now
	for _, j := range p.state.Jobs {
		wrong := func(what string, start time.Duration) {
			all = append(all, fmt.Sprintf("job %d, shown at %.1f, %s %.1f", j.ID, seen.starts[j.ID].Seconds(), what, start.Seconds()))
		}
		fixed := slices.ContainsFunc(w.lines, func(l *trace.Line) bool { return l.FixedStart && w.Number(l.ID) == j.ID })
		switch {
		case j.Stage == Running:
		case slices.Contains(p.Displaced, j):
			wrong("is in the way of a higher priority at", j.Start)
		case j.Stage == Promised && !fixed && j.Start-p.Offer(j) > max(5*time.Second, (j.Start-now+(settling+quiet)*time.Second)/10):
			wrong("has not moved to", p.Offer(j))
		case j.Stage == Waiting && (p.Starts[j] == now || j.isWorkflow() && p.Starts[j] < now+w.site.Policy.Horizon):
			wrong("still waits, though it is due at", p.Starts[j])
		case min(seen.starts[j.ID], p.Starts[j]) > now+exactFor:
		case (seen.starts[j.ID] - p.Starts[j]).Abs() > blur:
			wrong("should be reserved at", p.Starts[j])
		}
	}
	if seen.chatter > 0 {
		all = append(all, fmt.Sprintf("%d aims were sent at rest", seen.chatter))
	}
	return all
}

// checkAtRest looks at a site after each of some rounds of changes.
func checkAtRest(t *testing.T, seed uint64, options sim.Options, rounds int, change func(*world)) {
	var log chatter
	options.Log = &log
	w := newWorld(t, seed, options)
	w.RunUntil(100)
	var sightings []sighting
	for range rounds {
		change(w)
		sightings = append(sightings, w.settle(&log))
	}
	played := w.finish()
	for _, seen := range sightings {
		state := StateAt(w.site, played, seen.at)
		for _, j := range state.Jobs {
			j.Submitted = seen.submitted[j.ID]
		}
		p := state.Plan()
		if all := w.differences(p, seen); len(all) > 0 {
			t.Fatalf("at %.1f, %d differences: %q\n%v", seen.at, len(all), all, p)
		}
	}
}

func TestAtRestTheSiteHasTheSpecifiedPlan(t *testing.T) {
	eachSeed(t, 45, func(t *testing.T, seed uint64) { checkAtRest(t, seed, sim.Options{}, 10, (*world).upset) })
}

func TestNewLeadersComeToTheSpecifiedPlan(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		checkAtRest(t, seed, sim.Options{Full: true, Seed: seed}, 3, func(w *world) {
			w.upset()
			group := w.site.GroupName(w.IntN(2) * (1 + w.IntN(len(w.site.Clusters))))
			w.RunUntil(w.Now() + 0.1 + w.Float64())
			w.Inject(&trace.Line{Fault: trace.Kill, Target: group, Who: trace.Leader, For: 5})
			w.RunUntil(w.Now() + 3)
			w.upset()
		})
	})
}

// The queues go deeper than the first survey, and than the workflows on which clusters can agree.
func TestDeepQueuesComeToTheSpecifiedPlan(t *testing.T) {
	eachSeed(t, 2, func(t *testing.T, seed uint64) {
		checkAtRest(t, seed, sim.Options{Full: true, Seed: seed}, 2, func(w *world) {
			for at := w.Now(); len(w.lines) < 700; at += 0.01 {
				limit := hour * (2 + 8*w.Float64())
				w.submitAny(at, limit, limit)
			}
			w.RunUntil(w.Now() + 10)
			w.upset()
			w.RunUntil(w.Now() + 2*settling)
		})
	})
}
