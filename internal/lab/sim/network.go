package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A sound network delivers in order, and takes this long.
const (
	leastLatency = 100 * time.Microsecond
	mostLatency  = 300 * time.Microsecond
)

// Weather is what a bad network does to envelopes. Loss also strikes clients.
type Weather struct {
	// Loss, Repeat and Late are the chances that an envelope is lost, arrives
	// twice, or is held up.
	Loss, Repeat, Late float64
	// Delay is the most that a late envelope or a repeat is held up for.
	Delay time.Duration
	// Distance is added to each envelope between two groups.
	Distance time.Duration
	// Bandwidth, if it is set, is the bytes a second that a process can send to one of another group.
	Bandwidth float64
	// AgentBandwidth is the same, for what it sends to an agent.
	AgentBandwidth float64
	// Jitter is the most that any envelope is held up for.
	Jitter time.Duration
	// Only, if it is set, limits the loss to what carries that step.
	Only Step
}

// bandwidth returns zero for a path that has no limit.
func (w *Weather) bandwidth(from, to core.Addr) float64 {
	switch {
	case from.Group != to.Group:
		return w.Bandwidth
	case to.Replica == 0:
		return w.AgentBandwidth
	}
	return 0
}

// A cut loses what crosses the edge of a set of processes.
type cut struct {
	inside []*process
	// beyond, if it is set, limits the cut to the links with those processes.
	beyond []*process
	// in and out are the directions that are cut.
	in, out bool
	// linkOnly spares all but the traffic between the replicas of different groups.
	linkOnly bool
	// sparesClients lets clients through.
	sparesClients bool
}

// blocked reports whether a cut lies between two processes. Nil is a client.
func (f *full) blocked(from, to *process) bool {
	for _, c := range f.cuts {
		if client := from == nil || to == nil; client && c.sparesClients || !client && c.linkOnly && from.addr.Group == to.addr.Group {
			continue
		}
		if c.beyond != nil && !slices.Contains(c.beyond, from) && !slices.Contains(c.beyond, to) {
			continue
		}
		leaves, enters := slices.Contains(c.inside, from), slices.Contains(c.inside, to)
		if c.out && leaves && !enters || c.in && enters && !leaves {
			return true
		}
	}
	return false
}

func (f *full) chance(p float64) bool { return p > 0 && f.random.Float64() < p }

// lost reports whether something sent now never arrives. It shows watchers the
// messages in it.
func (f *full) lost(from, to *process, seen ...Sighting) bool {
	lost := false
	for _, sighting := range seen {
		lost = f.show(sighting) || lost
	}
	return lost || f.blocked(from, to) || slices.ContainsFunc(f.weather, func(w *Weather) bool {
		exposed := w.Only == "" || slices.ContainsFunc(seen, func(s Sighting) bool { return s.Step == w.Only })
		return exposed && f.chance(w.Loss)
	})
}

func (f *full) send(from, to *process, envelope *wire.Envelope) {
	if f.options.Firewall && envelope.GetVouch() != nil || f.lost(from, to, from.sightings(to, envelope)...) {
		return
	}
	var original *wire.Envelope
	if f.options.CheckEnvelopes {
		original = proto.CloneOf(envelope)
	}
	sender := local(to.facility, from.addr)
	arrive := func() {
		if original != nil && !proto.Equal(original, envelope) {
			f.fail("%s changed an envelope after sending it, from %v to %v", from.actor.name, original, envelope)
		}
		switch l := to.life; {
		case l == nil || f.blocked(from, to) || !l.admits(sender):
		case to.pauses > 0:
			l.post(func() { l.Deliver(sender, envelope) })
		default:
			l.Deliver(sender, envelope)
			to.actor.wake()
		}
	}
	if f.instant {
		f.at(f.now, arrive)
		return
	}
	path := [2]*process{from, to}
	latency := mostLatency
	if envelope.GetVouch() == nil { // Those are in every run, and must not move what its seed decides for the rest.
		latency = f.draw(leastLatency, mostLatency)
	}
	at := max(f.now.Add(latency), f.arrivals[path])
	for _, w := range f.weather {
		if rate := w.bandwidth(from.addr, to.addr); rate > 0 {
			at = at.Add(core.DurationOf(float64(proto.Size(envelope)) / rate))
		}
	}
	f.arrivals[path] = at
	at = at.Add(from.facility.Distance(to.facility))
	for _, w := range f.weather {
		if f.chance(w.Repeat) {
			f.at(at.Add(f.draw(0, w.Delay)), arrive)
		}
		if f.chance(w.Late) {
			at = at.Add(f.draw(0, w.Delay))
		}
		at = at.Add(f.draw(0, w.Jitter))
		if from.addr.Group != to.addr.Group {
			at = at.Add(w.Distance)
		}
	}
	f.at(at, arrive)
}

// carry takes a request or an answer between a client, which is nil, and a process.
func (f *full) carry(from, to *process, arrive func()) {
	var seen []Sighting
	if from != nil {
		seen = append(seen, Sighting{From: from.addr, Step: Reply})
	}
	if !f.lost(from, to, seen...) {
		f.delay(f.draw(leastLatency, mostLatency), arrive)
	}
}
