package fleet

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

func TestNoNodeIsReusedWhileItsScriptMayLiveOnASilentMachine(t *testing.T) {
	for name, c := range map[string]struct {
		limit time.Duration
		then  func(*world)
		free  int32
	}{
		"it reaches its fence": {time.Hour, func(w *world) { w.wantFreeAfter(8*time.Minute, 0); w.pass(2 * time.Minute) }, 1},
		"it reaches its limit": {4 * time.Minute, func(w *world) { w.wantFreeAfter(55*time.Second, 0); w.pass(10 * time.Second) }, 1},
		"it is declared dead":  {time.Hour, func(w *world) { w.do(func(f *Fleet) { _ = f.DeclareDead([]int32{0}) }) }, 1},
		"it is heard again":    {time.Hour, func(w *world) { w.connect(w.hosts[0]) }, 2},
	} {
		for how, stop := range map[string]func(*world){"cancelled": func(w *world) { w.kill(job1) }, "given up": func(*world) {}} {
			t.Run(how+", and "+name, func(t *testing.T) {
				w := newWorld(t, newCluster(2, 1, 1))
				plot{limit: c.limit}.begin(w, withActors(w))
				w.pass(time.Second)
				w.cut(w.hosts[0])
				stop(w)
				w.wantFreeAfter(3*time.Minute, 0)
				if got := w.status(job1); got.Ended == 0 {
					t.Fatalf("its job must wait for its nodes: %v", got)
				}
				w.do(func(f *Fleet) { f.Forget(job1) })
				w.failOver()
				w.connect(w.hosts[1])
				w.wantFreeAfter(time.Second, 0)
				c.then(w)
				w.wantFreeAfter(time.Second, c.free)
			})
		}
	}
}

func TestALoneStartOnASilentMachineFreesItsOtherNodesWithinThirtySeconds(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	plot{piece: true, limit: time.Hour}.begin(w, withActors(w))
	w.pass(time.Second)
	w.cut(w.hosts[0])
	w.wantFreeAfter(23*time.Second, 0)
	w.wantFreeAfter(5*time.Second, 1)
}

func TestAHetjobsOtherPieceKeepsItsNodesUntilItsScriptsFence(t *testing.T) {
	w := newWorld(t, newCluster(1, 1, 1))
	withActors(w)
	id := w.startPieces(anHourEach, 1)[0]
	w.do(func(f *Fleet) { f.Extend(id, time.Hour) })
	w.pass(time.Minute)
	w.do(func(f *Fleet) { f.Kill(id, wire.Outcome_OUTCOME_CANCELLED) })
	w.wantFreeAfter(2*time.Minute, 0)
	if got := w.status(id); got.Ended == 0 {
		t.Fatalf("its workflow must wait for its nodes: %v", got)
	}
	w.do(func(f *Fleet) { f.ScriptEnded(id, w.now.Add(10*time.Minute)) })
	w.failOver()
	w.connectAll()
	w.wantFreeAfter(9*time.Minute, 0)
	w.wantFreeAfter(time.Minute+time.Second, 1)
}

func TestOtherNodesAreChargedOnlyUntilTheLastWordOfTheirScriptsMachine(t *testing.T) {
	w := newWorld(t, newCluster(3, 1, 1))
	plot{limit: time.Hour, exit: 50 * time.Second}.begin(w, withActors(w))
	w.pass(3 * time.Second)
	w.do(func(f *Fleet) { f.readClock(&f.agents[0]) })
	w.pass(moment)
	w.cut(w.hosts[0])
	w.pass(3 * time.Minute)
	if used := w.status(job1).GetNodeSeconds(); used < 8 || used > 9+core.KillGrace.Seconds() {
		t.Errorf("three nodes are charged %g node-seconds for 3 s", used)
	}
	w.connect(w.hosts[0])
	w.pass(time.Second)
	w.wantUsed(3 * 50)
}

func TestNodesThatWereFreedWithNoWordOfTheirScriptAreChargedAsLongAsItRan(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	actors := withActors(w)
	plot{limit: time.Minute}.begin(w, actors)
	w.pass(time.Second)
	w.cut(w.hosts[0])
	w.kill(job1)
	w.pass(39 * time.Second)
	actors[0].exit(0)
	w.wantFreeAfter(time.Minute, 1)
	w.failOver()
	w.connectAll()
	w.pass(time.Second)
	w.wantCharge(2 * 40)
}

func TestNodesThatAreHeardOnlyAfterTheLimitAreChargedForTheirScriptsGrace(t *testing.T) {
	for name, first := range map[string]int{"the script's is heard first": 0, "the other is heard first": 1} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newCluster(2, 1, 1))
			plot{limit: 12 * time.Second, graces: [3]time.Duration{4 * time.Second}}.begin(w, withActors(w))
			w.pass(10 * time.Second)
			w.cut(w.hosts[0])
			w.cut(w.hosts[1])
			w.pass(20 * time.Second)
			w.connect(w.hosts[first])
			w.pass(time.Second)
			w.connectAll()
			w.pass(time.Second)
			w.wantCharge(2 * 16)
		})
	}
}

func TestANodeThatIsHeardLongAfterTheLimitIsNotChargedForADeadOne(t *testing.T) {
	w := newWorld(t, newCluster(3, 1, 1))
	plot{limit: 20 * time.Second}.begin(w, withActors(w))
	w.pass(2 * time.Second)
	for _, h := range w.hosts {
		w.cut(h)
	}
	w.pass(40 * time.Second)
	w.connect(w.hosts[1])
	w.pass(time.Second)
	w.connect(w.hosts[0])
	w.pass(3 * time.Minute)
	if used := w.status(job1).GetNodeSeconds(); used < 40 || used > 43 {
		t.Errorf("it is charged %g node-seconds for two nodes' 20 s and one's 2 s", used)
	}
}
