package fleet

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// An early stands for the watchdog of a script whose start has yet to come.
type early struct {
	stubborn
	groups []*wire.NodeList
}

func (e *early) Start(order *wire.StartShare)  { e.groups = order.Setting.Meeting.Groups }
func (e *early) Introduce(roster *wire.Roster) { e.groups = roster.Groups }
func (e *early) Extend(*wire.ExtendShare)      {}

func TestARepeatedGoCorrectsAHetjobsGroups(t *testing.T) {
	w, script := newWorld(t, newCluster(2, 2, 1)), &early{}
	lead := w.hosts[0]
	w.cut(lead)
	lead.agent = agent.New(lead.env, w.cluster, lead.number, script)
	w.connect(lead)
	w.pass(time.Second)
	w.arm(&wire.Task{Limit: int64(time.Minute), Script: &tuttiv1.Script{Text: "true", Hetjob: true}}, 1)
	w.pass(100 * time.Millisecond)
	name := func(other string) {
		w.do(func(f *Fleet) { f.Go(job1, &wire.Meeting{Groups: []*wire.NodeList{{Names: "n0"}, {Names: other}}}) })
		w.pass(100 * time.Millisecond)
	}
	want := func(other string) {
		t.Helper()
		if len(script.groups) != 2 || script.groups[1].Names != other {
			t.Fatalf("the script would be told %v, want %s", script.groups, other)
		}
	}
	name("x1")
	want("x1")
	name("x2")
	want("x2")

	// A correction that its agent missed comes from the next leader.
	w.cut(lead)
	name("x3")
	w.failOver()
	w.connectAll()
	w.pass(100 * time.Millisecond)
	want("x3")
}
