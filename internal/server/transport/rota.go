package transport

import (
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
)

const (
	// roundPerAgent sets the length of a rota's round, so that a replica's machine has about 3,300 tries a second.
	roundPerAgent = 300 * time.Microsecond
	// A machine with other work may not take so many. So each
	// handshake in a row that fails, after the first, stretches the round, up to longestStretch.
	stretch        = 4
	longestStretch = 30 * time.Second
)

// A rota says when an agent that is no relay may dial the replicas.
//
// The agent cannot tell whether it is starting alone or with its whole cluster. So it tries one
// replica soon, and the others at once if that lets it in. After a failure it waits for its own
// instant in each round. A try that is turned away costs the network half as much as one that
// succeeds, so trying more often would only make a boot slower.
type rota struct {
	round time.Duration
	// turn is an instant in the past, a whole number of rounds before each of the agent's.
	turn time.Time
	// letIn is closed by the first handshake that succeeds.
	letIn     chan struct{}
	closeOnce sync.Once
	// turnedAway says that the last try failed, with whichever replica.
	turnedAway atomic.Bool
}

// crowdAround counts the agents that dial the busiest of a cluster's replicas' machines. They share
// its link, whichever clusters they are of.
func crowdAround(s *site.Site, d pki.Directory, group int) (most int) {
	crowds := map[string]int{}
	hosts := func(group int) (all []string) {
		for _, address := range d.Schedulers[group].Addresses {
			host, _, _ := net.SplitHostPort(address) // The site file has been checked.
			all = append(all, host)
		}
		slices.Sort(all)
		return slices.Compact(all)
	}
	for _, c := range s.Clusters {
		for _, host := range hosts(c.Group) {
			crowds[host] += c.AgentCount()
		}
	}
	for _, host := range hosts(group) {
		most = max(most, crowds[host])
	}
	return most
}

func newRota(agents int) *rota {
	round := max(refusedPause, time.Duration(agents)*roundPerAgent)
	return &rota{round: round, turn: time.Now().Add(-rand.N(round)), letIn: make(chan struct{})}
}

// firstTry returns how long to wait before trying a replica that has some others before it.
func (r *rota) firstTry(before int) time.Duration {
	return time.Duration(before)*r.round/6 + rand.N(r.round/16)
}

// untilTurn returns how long to wait before trying a replica with which so many handshakes have failed.
func (r *rota) untilTurn(failed int) time.Duration {
	round := r.round
	for ; failed > 1 && round < longestStretch; failed-- {
		round = min(stretch*round, longestStretch)
	}
	if round > r.round {
		return rand.N(round)
	}
	return round - time.Since(r.turn)%round
}

// noteTry takes the outcome of a try. A port that is closed says nothing of a crowd.
func (r *rota) noteTry(err error) {
	if !errors.Is(err, syscall.ECONNREFUSED) {
		r.turnedAway.Store(err != nil)
	}
	if err == nil {
		r.closeOnce.Do(func() { close(r.letIn) })
	}
}
