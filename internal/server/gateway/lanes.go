package gateway

import (
	"time"

	"connectrpc.com/connect/v2"

	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/server/admit"
	"tutti/internal/text/units"
)

const (
	// patience is how long a request may wait its turn before it is shed.
	patience = 2 * time.Second
	// retryAfter is in seconds.
	retryAfter = "1"
	// longListing is the most jobs of one user that count as a report.
	longListing = 2000
	// A short queue's listings mostly wait for the followers, so shortWidth times as many
	// may run. A queue can soon grow, so a listing shows that it is short only for shortFor.
	shortWidth = 8
	shortFor   = time.Second
	// sendAllowance is how long one user's large response may keep others' waiting.
	sendAllowance = 250 * time.Millisecond
)

// A lane admits one kind of request, so that no kind can crowd out another.
type lane struct {
	*admit.Queue
	// perBatch bounds the calls that the loop takes between two looks at its peers.
	perBatch int
	// large marks responses whose cost lies in building and encoding them. Their
	// calls count as running until they have been sent.
	large bool
}

type lanes struct {
	// changes are submissions and cancellations.
	changes lane
	// lookups concern one job, or have an answer of fixed size.
	lookups lane
	// reports are plans, standings and listings of one user's jobs.
	reports lane
	// listings are of the whole queue, or of a user with very many jobs.
	listings lane
	// events are pages of them. The scheduler itself bounds those that it reads from its disk.
	events lane
}

func newLanes(wake func()) lanes {
	queue := func(limits admit.Limits) *admit.Queue {
		limits.Patience = patience
		return admit.New(limits, wake)
	}
	return lanes{
		changes:  lane{Queue: queue(admit.Limits{Running: 4096, PerUser: 1024, Floor: 8, Waiting: 4 * endpoint.MaxBatch}), perBatch: 256},
		lookups:  lane{Queue: queue(admit.Limits{Running: 4096, PerUser: 1024, Floor: 8, Waiting: 8192}), perBatch: 128},
		reports:  lane{Queue: queue(admit.Limits{Running: 128, PerUser: 16, Floor: 2, Waiting: 4096}), perBatch: 16, large: true},
		listings: lane{Queue: queue(admit.Limits{Running: 2, PerUser: 1, Waiting: 256, Line: 4, Burst: 32, Brief: patience / 4}), perBatch: 1, large: true},
		events:   lane{Queue: queue(admit.Limits{Running: 1024, PerUser: 128, Floor: 8, Waiting: 8192}), perBatch: 128},
	}
}

// Take appends one batch of admitted calls to calls. Each must get its Done.
func (g *Gateway) Take(calls []*core.Call) []*core.Call {
	for _, l := range [...]*lane{&g.lanes.lookups, &g.lanes.changes, &g.lanes.reports, &g.lanes.listings, &g.lanes.events} {
		calls = l.Take(calls, l.perBatch)
	}
	return calls
}

func overloaded(user string) error {
	return connect.Errorf(connect.CodeResourceExhausted,
		"the scheduler is overloaded, and is turning away its busiest users' requests: "+
			"this one, for %s, changed nothing, so try it again later", user)
}

func tooFast(user string, limit int) error {
	return connect.Errorf(connect.CodeResourceExhausted,
		"%s is over the limit of %s a second (max_rate): this one changed nothing, so try it again later",
		user, units.Count(limit, "request"))
}
