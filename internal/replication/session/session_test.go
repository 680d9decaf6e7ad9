package session

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A talker numbers what it says in each session, and checks that what it hears
// is an unbroken start of one stream, which is newer than any that it heard before.
type talker struct {
	*end
	peer         core.Peer
	stream, said uint64
	from, heard  uint64
}

func (k *talker) start(n *network, addr core.Addr, term uint64, streams *uint64) {
	k.end = n.start(addr, term)
	k.onOpen = func(core.Peer) {
		*streams++
		k.stream, k.said, k.heard = *streams, 0, 0
	}
	k.onMessage = func(msg *wire.Message) {
		stream, i := read(msg)
		if k.heard == 0 && stream > k.from {
			k.from = stream
		} else if k.heard == 0 || stream != k.from {
			n.t.Fatalf("%v heard stream %d after stream %d", addr, stream, k.from)
		}
		if k.heard++; i != k.heard {
			n.t.Fatalf("%v heard message %d in place of %d", addr, i, k.heard)
		}
	}
}

func (k *talker) talk() {
	if k.open[k.peer] && !k.paused {
		k.said++
		k.say(k.peer, note(k.stream, k.said, 0))
	}
}

func TestStreamsAreOrderedAndExactlyOnceWhateverTheNetworkDoes(t *testing.T) {
	for seed := range uint64(200) {
		n := newNetwork(t, testSite, seed)
		loss := n.random.Float64() / 2
		n.route = func(packet) (delays []time.Duration) {
			for n.random.Float64() > loss && len(delays) < 2 {
				most := []time.Duration{time.Millisecond, 50 * time.Millisecond, 5 * time.Second}[n.random.IntN(3)]
				delays = append(delays, time.Duration(1+n.random.Int64N(int64(most))))
			}
			return delays
		}
		var streams uint64
		term := uint64(1)
		child, agent := &talker{peer: agentPeer}, &talker{peer: childPeer}
		child.start(n, replica(childPeer, 1), term, &streams)
		agent.start(n, core.Addr{Peer: agentPeer}, 0, &streams)
		for range 1000 {
			n.run(time.Duration(n.random.Int64N(int64(50 * time.Millisecond))))
			child.talk()
			agent.talk()
			switch n.random.IntN(150) {
			case 0:
				term++
				delete(n.ends, child.addr)
				child.start(n, replica(childPeer, 1+n.random.IntN(3)), term, &streams)
			case 1:
				agent.start(n, agent.addr, 0, &streams)
			case 2:
				agent.paused = true
			case 3, 4, 5:
				agent.resume()
			}
		}
		agent.resume()
		n.route = sound
		n.run(10 * time.Second)
		child.talk()
		agent.talk()
		n.run(10 * time.Millisecond)
		if child.said == 0 || child.heard != agent.said || agent.heard != child.said {
			t.Fatalf("seed %d: healed, the child heard %d of %d, and the agent %d of %d",
				seed, child.heard, agent.said, agent.heard, child.said)
		}
	}
}

func TestReplayingEverySegmentChangesNothing(t *testing.T) {
	n, child, _ := pair(t)
	child.say(agentPeer, note(1, 1, 0))
	n.run(10 * time.Millisecond)
	agent := n.start(core.Addr{Peer: agentPeer}, 0)
	n.run(10 * time.Millisecond)
	child.say(agentPeer, note(2, 1, 0))
	n.run(10 * time.Millisecond)
	for _, p := range n.sent {
		n.carry(p, 0)
	}
	n.run(5 * time.Second)
	if child.opens != 2 || child.closes != 1 || agent.opens != 1 || agent.closes != 0 || len(agent.received) != 1 {
		t.Errorf("the child opened %d and closed %d; the agent opened %d, closed %d and heard %d",
			child.opens, child.closes, agent.opens, agent.closes, len(agent.received))
	}
}

func TestNewLeaderTakesOverAtOnceAndTheOldIsIgnored(t *testing.T) {
	n, old, agent := pair(t)
	parent := n.start(replica(parentPeer, 2), 9)
	n.run(10 * time.Millisecond)
	leader := n.start(replica(childPeer, 2), 6)
	n.run(5 * time.Millisecond)
	if !leader.open[agentPeer] || !leader.open[parentPeer] || agent.opens != 2 || parent.opens != 2 {
		t.Fatalf("after two round trips, the new leader has %v", leader.open)
	}
	delete(n.ends, leader.addr)
	for range 100 {
		old.say(agentPeer, note(1, 1, 0))
		old.say(parentPeer, note(1, 1, 0))
		n.run(100 * time.Millisecond)
	}
	if len(agent.received)+len(parent.received) != 0 || agent.opens != 2 || parent.opens != 2 {
		t.Error("the old leader was obeyed")
	}
}

func TestCutInEitherDirectionEndsBothEnds(t *testing.T) {
	for _, mute := range []core.Peer{childPeer, agentPeer} {
		n, child, agent := pair(t)
		n.run(time.Second)
		n.route = func(p packet) []time.Duration {
			if p.from.Peer == mute {
				return nil
			}
			return sound(p)
		}
		n.run(Timeout)
		if child.closes != 1 || agent.closes != 1 {
			t.Fatalf("with %v mute, the child closed %d and the agent %d", mute, child.closes, agent.closes)
		}
		n.run(time.Minute)
		n.route = sound
		n.run(lastHelloGap + 10*time.Millisecond)
		if child.opens != 2 || agent.opens != 2 {
			t.Errorf("healed, the child has opened %d and the agent %d", child.opens, agent.opens)
		}
	}
}

func TestWakingProcessHearsNothingStale(t *testing.T) {
	n, child, agent := pair(t)
	agent.paused = true
	child.say(agentPeer, note(1, 1, 0))
	n.run(Timeout)
	agent.resume()
	n.run(10 * time.Millisecond)
	if len(agent.received) != 0 || agent.closes != 1 || !agent.open[childPeer] {
		t.Errorf("the agent heard %d messages, closed %d, and has %v", len(agent.received), agent.closes, agent.open)
	}
}

func TestHeldMessageCannotEnterALaterSession(t *testing.T) {
	n, child, _ := pair(t)
	earlier := child.table.Session(agentPeer)
	agent := n.start(core.Addr{Peer: agentPeer}, 0)
	n.run(10 * time.Millisecond)
	earlier.Send(note(1, 1, 0))
	child.advance()
	n.run(time.Second)
	if agent.opens != 1 || len(agent.received) != 0 {
		t.Errorf("the agent opened %d sessions and heard %d messages", agent.opens, len(agent.received))
	}
}

func TestLostBurstIsRepeatedQuickly(t *testing.T) {
	n, child, agent := pair(t)
	n.route = func(packet) []time.Duration { return nil }
	for i := range uint64(50) {
		child.say(agentPeer, note(1, i, 0))
	}
	n.route = sound
	n.run(2 * leastRetry)
	if len(agent.received) != 50 {
		t.Errorf("%d of 50 arrived", len(agent.received))
	}
}

func TestLargeMessagesAreSplitWithinTheWindow(t *testing.T) {
	n, child, agent := pair(t)
	want := []*wire.Message{note(1, 1, 10), note(1, 2, 3*windowBytes), note(1, 3, SegmentBytes), note(1, 4, 10)}
	n.sent = nil
	agent.say(childPeer, want...)
	inFlight := 0
	for _, p := range n.sent {
		inFlight += proto.Size(p.segment)
	}
	if inFlight > windowBytes+2*SegmentBytes {
		t.Errorf("%d bytes were sent before any acknowledgement", inFlight)
	}
	n.route = func(p packet) []time.Duration { return sound(p)[:min(1, n.random.IntN(10))] }
	n.run(Timeout)
	for _, p := range n.sent {
		if size := proto.Size(p.segment); size > SegmentBytes+100 {
			t.Fatalf("a segment has %d bytes", size)
		}
	}
	if len(child.received) != len(want) {
		t.Fatalf("%d of %d arrived", len(child.received), len(want))
	}
	for i := range want {
		if !proto.Equal(child.received[i], want[i]) {
			t.Errorf("message %d changed", i)
		}
	}
}

func TestSessionEndsIfOnlyHeartbeatsGetThrough(t *testing.T) {
	n, child, _ := pair(t)
	n.route = func(p packet) []time.Duration { return sound(p)[:1-min(1, p.segment.Number)] }
	child.say(agentPeer, note(1, 1, 0))
	n.run(stuck + time.Second)
	if child.closes != 1 {
		t.Errorf("the child closed %d sessions", child.closes)
	}
}

func TestIdleSessionCostsOneExchangeForEachHeartbeat(t *testing.T) {
	n, child, _ := pair(t)
	n.sent = nil
	n.run(100 * heartbeat)
	count := 0
	for _, p := range n.sent {
		if p.from.Peer == agentPeer || p.to.Peer == agentPeer {
			count++
		}
	}
	if count > 202 || child.closes != 0 {
		t.Errorf("100 heartbeats took %d segments, and %d sessions ended", count, child.closes)
	}
}

type witnessWorld struct {
	*end
	seen *wire.Witness
}

func (w *witnessWorld) Truth() core.Time           { return 1000 }
func (w *witnessWorld) Witness(seen *wire.Witness) { w.seen = seen }

func TestAgentHostStampsWitnesses(t *testing.T) {
	n := newNetwork(t, testSite, 1)
	world := &witnessWorld{end: &end{net: n}}
	NewAgentHost(world, n.site, 1, 2, func(env core.AgentEnv) core.StateMachine {
		env.Witness(&wire.Witness{At: -10})
		return nil
	})
	if want := (&wire.Witness{At: 990, Group: 1, Agent: 2}); !proto.Equal(world.seen, want) {
		t.Errorf("got %v, want %v", world.seen, want)
	}
}
