package session

import (
	"fmt"
	"testing"
	"time"

	"tutti/internal/contract/knownbug"
)

// Scripts of this size do not go ahead, and a cluster launches this many at once however tardy they are.
func TestKnownSmallScriptsOnAVeryNarrowLinkEndSessions(t *testing.T) {
	const agents, scripts, size = 32, 16, 16_000
	tr := newTree(t, agents, "")
	tr.narrow(1e6 / 8)
	for i := range scripts {
		tr.leader.say(agentAt(1+i).Peer, note(1, 1, size))
	}
	tr.run(30 * time.Second)
	var wrong error
	if closes := tr.nodes[agentAt(agents)].closes; closes > 0 {
		wrong = fmt.Errorf("an agent that was sent no script lost its session %d times", closes)
	}
	knownbug.Expect(t, "F143", wrong)
}
