package fleet

import (
	"testing"
	"time"
)

func TestAnExitWithZeroIsToldThoughAnotherNodesStartIsUnheard(t *testing.T) {
	for name, ordered := range map[string]bool{"the silent node started": true, "it never had its go": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newCluster(2, 1, 1))
			actors := withActors(w)
			start := w.arm(scriptFor(time.Hour), 2)
			silent := w.hosts[1]
			w.pass(20 * time.Millisecond)
			w.letGo()
			if ordered {
				w.at(start.Add(-10*time.Millisecond), silent.hangUp)
			} else {
				silent.hangUp()
			}
			w.at(start.Add(time.Second), func() { w.do(func(f *Fleet) { f.Disconnected(silent.number) }) })
			w.at(start.Add(2*time.Second), func() { actors[0].exit(0) })
			w.pass(3 * time.Minute)
			if got := w.status(job1); !got.ExitedWithZero {
				t.Errorf("before any word, it is %v", got)
			}
			w.connect(silent)
			w.pass(10 * time.Second)
			if got := w.status(job1); got.ExitedWithZero == ordered || (got.Outcome == completed) != ordered {
				t.Errorf("it is %v", got)
			}
		})
	}
}
