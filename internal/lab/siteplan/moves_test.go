package siteplan

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// robbedBy returns a higher hold that could have moved to room which a promise took, or nil.
func (w *world) robbedBy(played *record.Record, p record.Promise) *Job {
	s := StateAt(w.site, played, p.At-1e-6)
	j := s.Jobs[slices.IndexFunc(s.Jobs, func(j *Job) bool { return j.ID == w.Number(p.ID) })]
	before, offers := s.Plan(), map[*Job]time.Duration{}
	for _, other := range before.ahead(j, "a") {
		if other.Stage == Promised {
			offers[other] = before.Offer(other)
		}
	}
	j.Stage, j.Start = Promised, core.DurationOf(p.Start)
	after := s.Plan()
	for other, offer := range offers {
		if min(other.Start, after.Offer(other))-offer > max(10*time.Second, (other.Start-s.Now)/8) {
			return other
		}
	}
	return nil
}

// Every job ends long before its limit, so nearly every start is a move.
func TestFewMovesTakeRoomThatAHigherHoldCouldMoveTo(t *testing.T) {
	var promises, robberies atomic.Int64
	t.Cleanup(func() {
		t.Logf("%d of %d promises and moves took such room", robberies.Load(), promises.Load())
		if robberies.Load()*100 > promises.Load() {
			t.Error("want at most one in 100, for the moves that are agreed in one moment")
		}
	})
	eachSeed(t, 100, func(t *testing.T, seed uint64) {
		w := newWorld(t, 9*seed, sim.Options{})
		half := func(i int) trace.Piece {
			return trace.Piece{Cluster: w.site.Clusters[i].Name, Nodes: int32(w.site.Clusters[i].Size() / 2)}
		}
		for i := range 12 {
			w.submit(103+float64(i), owners[0], &trace.Line{Limit: 30 + float64(i), Runtime: new(3.0), Pieces: []trace.Piece{half(0), half(1)}})
		}
		for range 24 {
			piece := half(w.IntN(2))
			piece.Nodes = 1 + w.Int32N(2*piece.Nodes)
			w.submit(100+30*w.Float64(), owners[1], &trace.Line{Limit: 10 + 50*w.Float64(), Runtime: new(1 + 9*w.Float64()), Pieces: []trace.Piece{piece}})
		}
		w.RunUntil(250)
		played := w.finish()
		for _, p := range played.Promises {
			promises.Add(1)
			if other := w.robbedBy(played, p); other != nil {
				robberies.Add(1)
				t.Logf("%d: at %.4f job %d was promised %.1f, in the way of job %d", seed, p.At, w.Number(p.ID), p.Start, other.ID)
			}
		}
	})
}
