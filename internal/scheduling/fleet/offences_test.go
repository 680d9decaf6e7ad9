package fleet

import (
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/scheduling/agent"
)

// A ward is a cluster whose health check says what a test has put in words.
type ward struct {
	*world
	words map[string]string
}

func newWard(t *testing.T, nodes int) *ward {
	cluster := newCluster(nodes, 1, 1)
	cluster.Health, cluster.HealthInterval = site.Program{Path: "/check"}, 10*time.Second
	w := &ward{newWorld(t, cluster), map[string]string{}}
	for _, h := range w.hosts {
		w.onHost(h, func() {
			h.agent.UseHealthCheck(func(nodes []string, done func([]string)) {
				said := w.words[nodes[0]]
				w.after(time.Second, func() { w.onHost(h, func() { done([]string{said}) }) })
			})
		})
	}
	w.pass(time.Minute)
	return w
}

func (w *ward) say(words string, nodes ...string) {
	for _, node := range nodes {
		w.words[node] = words
	}
	w.pass(13 * time.Second)
}

func TestANodeIsOutForAsLongAsItsHealthCheckFails(t *testing.T) {
	w := newWard(t, 8)
	w.do(func(f *Fleet) { f.Drain([]int32{1}, "a fan") })
	w.say("no /scratch", "n0", "n1")
	w.wantDrained(agent.HealthFailed+"no /scratch", "a fan", "")
	w.do(func(f *Fleet) { f.Drain([]int32{0}, "") })
	w.failOver()
	w.connectAll()
	w.say("no /home", "n0")
	w.say("a GPU has gone", "n0")
	w.pass(3 * unfitCheck)
	w.wantDrained(agent.HealthFailed+"a GPU has gone", "a fan", "")
	w.say("", "n0", "n1")
	w.wantDrained("", "a fan", "")
}

func TestARepeatOffenderStaysOut(t *testing.T) {
	w := newWard(t, 4)
	offend := func() {
		for range repeatOffence {
			w.wantDrained("")
			w.say("no /scratch", "n0")
			w.failOver()
			w.connectAll()
			w.say("", "n0")
		}
	}
	offend()
	const out = agent.HealthFailed + "no /scratch; it keeps failing, so it stays out for 1d"
	w.pass(23 * time.Hour)
	w.wantDrained(out)
	w.pass(time.Hour + unfitCheck)
	w.wantDrained("")
	w.say("no /scratch", "n0")
	w.say("", "n0")
	w.wantDrained(strings.Replace(out, "1d", "7d", 1))
	w.do(func(f *Fleet) { f.Drain([]int32{0}, "") })
	offend()
	w.wantDrained(out)
}

func TestAFaultOfEveryNodeKeepsNoneOut(t *testing.T) {
	w, all := newWard(t, 4), []string{"n0", "n1", "n2", "n3"}
	for range 2 * repeatOffence {
		w.say("no /scratch", all...)
		if free := w.fleet.Free()[0]; free != 0 {
			t.Fatalf("%d nodes are free", free)
		}
		w.say("", all...)
		w.wantDrained("", "", "", "")
	}
}
