package load

import (
	"fmt"
	"math/rand/v2"

	"tutti/check/record"
)

// orders plays rounds on the small cluster, whose order of starts follows from the manual alone.
//
// A gate keeps one of the two nodes while the others are submitted. Only the short job fits beside it without
// delaying a higher one. Then come the two priorities, and the two fresh accounts by usage, and last the long job.
func (p *player) orders(*rand.Rand) {
	for round := 1; p.playing.Err() == nil; round++ {
		add := func(place int, account string, priority, nodes int, limit, seconds float64) accepted {
			ask := &record.Ask{
				Name: fmt.Sprintf("r%dp%d", round, place), Account: fmt.Sprint(account, round), Round: round, Place: place,
				Priority: priority, Limit: limit, Pieces: []record.Piece{{Cluster: record.Rank, Nodes: nodes, Act: &record.Act{Seconds: seconds}}},
			}
			return accepted{ask, p.submit(p.admin, record.Go, ask)}
		}
		gate := add(1, "w", 20, 1, 3000, 2900)
		p.awaitStart(gate)
		add(5, "x", 1, 2, 10, 3.5)
		add(8, "x", 1, 2, 10, 0.1)
		add(6, "y", 1, 2, 10, 0.1)
		add(7, "y", 1, 2, 10, 0.1)
		add(4, "w", 5, 2, 10, 0.1)
		p.insist(p.admin, about(record.Priority, record.Go, add(3, "w", 1, 2, 10, 0.1)))
		long := add(9, "w", 0, 1, 6000, 0.1)
		p.awaitEnd(add(2, "w", 0, 1, 5, 0.5), 20)
		p.insist(p.admin, about(record.Cancel, record.Go, gate))
		p.awaitEnd(long, (p.For + settling).Seconds())
		if p.OwnAgents {
			p.waitingRound(-round)
		}
	}
}

// waitingRound has a workflow wait for the small cluster, with a begin time too distant for a promise. A long
// job would delay it, and so must let a short one of lower priority go first.
func (p *player) waitingRound(round int) {
	add := func(place, priority int, limit float64, ask record.Ask) accepted {
		ask.Name, ask.Round, ask.Place, ask.Priority, ask.Limit = fmt.Sprintf("r%dp%d", round, place), round, place, priority, limit
		ask.Pieces = append(ask.Pieces, record.Piece{Cluster: record.Rank, Nodes: 2, Act: &record.Act{Seconds: 0.1}})
		return accepted{&ask, p.submit(p.admin, record.Go, &ask)}
	}
	waiting := add(3, 0, 10, record.Ask{Begin: record.Now() + 3000, Pieces: []record.Piece{{Cluster: "c", Nodes: 1, Act: &record.Act{}}}})
	record.Sleep(p.playing, 1)
	long := add(2, -1, 6000, record.Ask{})
	p.awaitEnd(add(1, -2, 5, record.Ask{}), 20)
	p.insist(p.admin, about(record.Cancel, record.Go, waiting))
	p.awaitEnd(long, (p.For + settling).Seconds())
}

// awaitEnd follows a job to its end, but gives up after some seconds' worth of answers.
func (p *player) awaitEnd(job accepted, seconds float64) {
	for ; seconds > 0 && record.Sleep(p.living, 0.2); seconds -= 0.2 {
		answer := p.insist(p.admin, about(record.Get, record.Go, job))
		if answer.Outcome != record.OK || record.Finished(answer.Jobs[0].State) {
			return
		}
	}
}

// upkeep is a call about four nodes in a row. All are on one cluster, so that they excuse nothing on the others.
func upkeep(dice *rand.Rand, op string, n int) record.Call {
	first := dice.IntN(32)
	return record.Call{Op: op, Via: record.Go, Groups: []string{"c"}, Name: fmt.Sprint(op, n), Nodes: record.NodesOf("c")[first : first+4]}
}

func (p *player) drains(dice *rand.Rand) {
	for n := 1; record.Sleep(p.playing, between(dice, 1, 4)); n++ {
		call := upkeep(dice, record.Drain, n)
		p.insist(p.admin, call)
		record.Sleep(p.playing, between(dice, 5, 10))
		call.Op = record.Resume
		p.insist(p.admin, call)
	}
}

func (p *player) windows(dice *rand.Rand) {
	for n := 1; record.Sleep(p.playing, between(dice, 10, 20)); n++ {
		call := upkeep(dice, record.Book, n)
		call.From = record.Now() + pick(dice, 0.1, 0.1, 20)
		call.Until = call.From + 6
		p.insist(p.admin, call)
	}
}
