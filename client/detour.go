package client

import (
	"sync"
	"time"
)

const (
	// A replica that others go on naming as the leader for detourAfter is alive, whether or not this
	// client can reach it. They forget a dead one sooner.
	detourAfter = 1500 * time.Millisecond
	// detourFor is how long it is then left alone.
	detourFor = 30 * time.Second
)

// A detour knows when to have a follower pass calls on to a leader that this client cannot reach.
type detour struct {
	mu sync.Mutex
	// outages has an entry for each replica whose latest try went unanswered.
	outages map[int]*outage
}

type outage struct {
	// firstNamed and lastNamed span an unbroken run of redirects to the replica.
	firstNamed, lastNamed time.Time
	// until is when to try it again.
	until time.Time
}

// note takes the end of a try.
func (d *detour) note(replica int, began time.Time, reached bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if reached {
		delete(d.outages, replica)
		return
	}
	if d.outages == nil {
		d.outages = map[int]*outage{}
	}
	if d.outages[replica] == nil {
		d.outages[replica] = &outage{}
	}
	// A try whose packets vanish takes so long that there is no time for another.
	if o := d.outages[replica]; time.Since(began) >= detourAfter || o.lastNamed.Sub(o.firstNamed) >= detourAfter {
		*o = outage{until: time.Now().Add(detourFor)}
	}
}

// needed takes a redirect to a leader, and reports whether to go round it.
func (d *detour) needed(leader int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	o, now := d.outages[leader], time.Now()
	if o == nil {
		return false
	}
	if now.Before(o.until) {
		return true
	}
	if now.Sub(o.lastNamed) > detourAfter {
		o.firstNamed = now
	}
	o.lastNamed = now
	return false
}

// missed reports whether a replica's latest try went unanswered.
func (d *detour) missed(replica int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.outages[replica] != nil
}
