package replica_test

import (
	"testing"
	"time"
)

// tellGone gives a follower what its transport would, some time after the leader's process has ended.
func (g *group) tellGone(follower, leader *machine, after time.Duration) {
	p := follower.process
	p.after(after+g.delay, func() { p.replica.HungUp(addrOf(leader.number)) })
	p.after(after+3*g.delay, func() { p.replica.Gone(addrOf(leader.number)) })
}

// busy keeps a leader proposing, so that its followers' logs differ and their disks are seldom idle.
func (g *group) busy(leader *machine) (stop func()) {
	var load func()
	stopped := false
	load = func() {
		if !stopped {
			g.ledger.submit(leader, 10)
			g.after(2*time.Millisecond, load)
		}
	}
	load()
	return func() { stopped = true }
}

func TestAKilledLeaderIsReplacedInAFewRoundTripsAndWrites(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for _, c := range []struct{ delay, write time.Duration }{{ms / 10, ms}, {20 * ms, ms}, {45 * ms, ms}, {ms, 30 * ms}} {
		for round := range 12 {
			g := running(t, 3)
			g.delay = c.delay
			for _, m := range g.replicas() {
				m.diskDelay = c.write
			}
			old, followers, term := g.leader(), g.followers(), g.status().Term
			stop := g.busy(old)
			g.run(200*ms + time.Duration(round)*ms)
			g.cut[[2]int{old.number, followers[round%2].number}] = round%3 == 0
			g.run(5 * ms)
			stop()
			old.crash()
			late, began := time.Duration(round/4)*5*ms, g.now
			g.tellGone(followers[round/2%2], old, late)
			g.tellGone(followers[1-round/2%2], old, 0)
			g.settle(2 * time.Second)
			if took, most := g.now.Sub(began), late+14*c.delay+10*c.write+10*ms; took > most || g.status().Term != term+1 {
				t.Errorf("%+v, round %d: it took %s and %d terms, want at most %s and one", c, round, took, g.status().Term-term, most)
			}
			g.checkNothingLost()
		}
	}
}

func TestOneFollowersWrongWordDoesNotUnseatALiveLeader(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for _, c := range []struct{ delay, write time.Duration }{{ms / 10, ms}, {45 * ms, ms}, {ms, 400 * ms}} {
		g := running(t, 3)
		g.delay = c.delay
		for _, m := range g.replicas() {
			m.diskDelay = c.write
		}
		g.run(2 * time.Second)
		leader, followers, term := g.leader(), g.followers(), g.status().Term
		stop := g.busy(leader)
		for round := range 10 {
			link := [2]int{leader.number, followers[round%2].number}
			g.cut[link] = true
			g.tellGone(followers[round%2], leader, 0)
			g.run(300 * ms)
			g.cut[link] = false
			g.run(500 * ms)
		}
		if stop(); g.status().Term != term {
			t.Errorf("%+v: the term went from %d to %d", c, term, g.status().Term)
		}
	}
}
