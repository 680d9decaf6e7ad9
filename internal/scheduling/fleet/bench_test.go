package fleet

import (
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

// These time the fleet, its agents and the encoding of rows together, on 100,000
// nodes under 6,250 agents.

func busyWorld(b *testing.B) *world {
	w := newWorld(b, newCluster(6250, 16, 1))
	for i := range 25_000 {
		w.launch(RunID{Job: uint64(i)}, &wire.Task{Limit: int64(1000 * time.Hour), Runtime: int64(1000 * time.Hour)}, 1+int32(i%3))
	}
	w.pass(time.Second)
	return w
}

// BenchmarkLaunch takes a four-node job from its launch to being forgotten.
func BenchmarkLaunch(b *testing.B) {
	w, id := busyWorld(b), RunID{Job: 1 << 40}
	for b.Loop() {
		w.launch(id, &wire.Task{Limit: int64(time.Second), Runtime: int64(time.Millisecond)}, 4)
		w.pass(5 * time.Millisecond)
		w.wantEnded(id, wire.Outcome_OUTCOME_COMPLETED)
		w.do(func(f *Fleet) { f.Forget(id) })
		w.seen = nil
	}
}

// BenchmarkWideStart arms, starts, leases and kills a piece of 30,000 nodes.
func BenchmarkWideStart(b *testing.B) {
	w := busyWorld(b)
	for b.Loop() {
		w.arm(oneHour, 30_000)
		w.letGo()
		w.pass(3 * time.Second)
		w.do(func(f *Fleet) { f.Extend(job1, time.Minute) })
		w.kill(job1)
		w.pass(time.Second)
		w.wantEnded(job1, wire.Outcome_OUTCOME_CANCELLED)
		w.do(func(f *Fleet) { f.Forget(job1) })
		w.seen = nil
	}
}

// BenchmarkFailover loads 25,000 runs and takes every agent's inventory.
func BenchmarkFailover(b *testing.B) {
	w := busyWorld(b)
	for b.Loop() {
		w.failOver()
		w.connectAll()
		w.pass(5 * time.Millisecond)
		w.wantNodes(50_001, 0)
	}
}
