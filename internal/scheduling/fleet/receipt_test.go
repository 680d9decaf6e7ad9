package fleet

import (
	"testing"
	"time"
)

func TestAFenceThatPassesWhileNobodyCanLookForAReceiptWaitsForThat(t *testing.T) {
	for name, outage := range map[string]func(*world){
		"no leader": func(w *world) {
			w.timers.Stop(&w.timer)
			w.hosts[1].hangUp()
			w.pass(time.Hour)
			w.failOver()
		},
		"no other machine": func(w *world) {
			w.cut(w.hosts[1])
			w.pass(time.Hour)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newCluster(2, 1, 1))
			plot{limit: time.Hour}.begin(w, withActors(w))
			w.pass(time.Second)
			w.cut(w.hosts[0])
			w.pass(5 * time.Minute)
			outage(w)
			w.connect(w.hosts[1])
			if w.pass(2 * time.Second); w.status(job1).Fence == 0 {
				t.Error("the job may run again, and nobody has had time to look")
			}
			if w.pass(firstLook); w.status(job1).Fence != 0 {
				t.Error("it is still fenced")
			}
		})
	}
}

func TestOnlyAPieceWithAChoiceLosesItsFenceWhileNobodyCanLookForItsReceipt(t *testing.T) {
	for _, where := range []string{"", "ash:1"} {
		w := newWorld(t, newCluster(2, 1, 1))
		plot{piece: true, limit: time.Minute}.begin(w, withActors(w))
		w.pass(2 * time.Second)
		w.fleet.runs[job1].row.Task.Where = where
		w.cut(w.hosts[0])
		w.cut(w.hosts[1])
		w.pass(time.Hour)
		if fenced := w.status(job1).Fence != 0; fenced != (where == "") {
			t.Errorf("with the choice %q, fenced is %v", where, fenced)
		}
	}
}
