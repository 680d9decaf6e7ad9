package transport

import (
	"testing"
	"time"
)

// After a power cut, the other still has its end of their idle connection, and sees no need to dial.
func TestAnAgentReachesAnArbiterThatNeedsItTooAndDoesNotDial(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, "name = 'test'\n[[cluster]]\nname = 'a'\nnodes_per_agent = 1\nnodes = [{names = 'a[1-4]', cpus = 1, memory = '1G'}]\n")
	n.start(replica(1, 1))
	first, _ := n.start(agent(1, 1))
	third, _ := n.start(agent(1, 3))
	awaitLink(first, third)
	first.port.mu.Lock()
	first.port.listener.Close()
	first.port.mu.Unlock()
	lost := first.links[third.self].current()
	if lost != nil {
		lost.end(nil)
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if c := first.links[third.self].current(); c != nil && c != lost {
			return
		}
	}
	t.Error("the first has no way to its arbiter")
}
