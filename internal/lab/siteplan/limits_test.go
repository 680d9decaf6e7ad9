package siteplan

import (
	"fmt"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// reserve makes one of three slots, which open after the test has ended.
func (w *world) reserve(cluster string) (slots []Slot) {
	begin, nodes := hour*(12+w.Float64()), 1+w.Int32N(3)
	line := &trace.Line{User: "cy", Account: "biology", Begin: &begin, For: hour}
	line.Reserve, line.Room, line.Every, line.Times = "on-"+cluster, []trace.Piece{{Cluster: cluster, Nodes: nodes}}, 9*hour, 3
	w.send(w.Now(), line)
	for i := range 3 {
		from := core.DurationOf(begin + 9*hour*float64(i))
		slots = append(slots, Slot{cluster, nodes, from, from + time.Hour})
	}
	return slots
}

func TestAtRestPrologsReservationsAndCapsAreAsSpecified(t *testing.T) {
	// The prologs take half of their limit. A lead is rounded up by a thirty-second.
	leads := map[string]time.Duration{"a": 207 * time.Second}
	eachSeed(t, 30, func(t *testing.T, seed uint64) {
		var log chatter
		w := newWorld(t, 9*seed, sim.Options{Log: &log},
			"name = 'a'\n", "name = 'a'\nprolog = '/bin/true'\nprolog_limit = '200s'\n",
			"urgent_node_hours", "booking_node_hours",
			"'3650d'\n", "'3650d'\n[policy.users.eve]\nmax_nodes = 12\n[policy.users.ann]\nmax_nodes = 8\n")
		w.workflows = 0
		w.RunUntil(100)
		slots := append(w.reserve("a"), w.reserve("b")...)
		programs := &trace.Line{}
		programs.Prolog, programs.Takes = fmt.Sprintf("a[1-%d]", w.site.Clusters[0].Size()), []float64{100, 100}
		w.send(101, programs)
		w.RunUntil(110)
		var sightings []sighting
		for range 10 {
			for range 6 {
				limit := hour * (2 + 8*w.Float64())
				w.submitAny(w.Now()+0.5, limit, limit)
				w.RunUntil(w.Now() + 1)
			}
			w.send(w.Now(), &trace.Line{Cancel: w.lines[len(w.lines)-1-w.IntN(min(30, len(w.lines)))].ID})
			sightings = append(sightings, w.settle(&log))
		}
		played := w.finish()
		for _, seen := range sightings {
			state := StateAt(w.site, played, seen.at)
			state.Leads, state.Slots = leads, slots
			for _, j := range state.Jobs {
				for cluster := range j.Nodes {
					j.Lead = leads[cluster]
				}
			}
			p := state.Plan()
			for _, j := range state.Jobs {
				if state.isCapped(j) {
					p.Starts[j] = core.Time(0).Sub(w.Zero()) // It is shown with none.
				}
			}
			if all := w.differences(p, seen); len(all) > 0 {
				t.Fatalf("at %.1f, %d differences: %q\n%v", seen.at, len(all), all, p)
			}
		}
	})
}
