// Package detour keeps two processes in touch when the link between them fails,
// by sending copies of their envelopes through a replica that reaches both. It
// does no I/O, and adds nothing to an envelope while its link works.
//
// An end is deaf from when it has reason to suspect the link until it next hears
// the other end directly. Both ends send copies while either is deaf, so a link
// that has failed in only one direction is bridged too.
package detour

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

// recent is how far back a number counts as seen. One from further back belongs
// to a new run of its sender.
const recent = 1 << 20

// A Router is a process's core.World, with detours.
type Router struct {
	core.World
	site *site.Site
	self core.Addr
	// links has an entry for each link that has ever been suspected.
	links map[core.Addr]*link
}

type link struct {
	// hops are the replicas that may carry its envelopes.
	hops []core.Addr
	// deaf is this end's state, and theyAreDeaf is what the other end last said.
	deaf, theyAreDeaf bool
	// sent and seen are the numbers of the newest copied envelope in each direction.
	sent, seen uint64
}

// New returns the router of the process at self.
func New(world core.World, s *site.Site, self core.Addr) *Router {
	return &Router{World: world, site: s, self: self, links: map[core.Addr]*link{}}
}

// Suspect says that a peer has left several questions unanswered.
func (r *Router) Suspect(peer core.Addr) { r.link(peer).deaf = true }

func (r *Router) link(peer core.Addr) *link {
	l := r.links[peer]
	if l == nil {
		l = &link{hops: r.hops(r.self, peer), sent: uint64(r.Mono())}
		r.links[peer] = l
	}
	return l
}

// hops lists the other replicas of two processes' groups. Nobody else is trusted
// to speak for them, and nobody at all between the replicas of one group.
func (r *Router) hops(a, b core.Addr) (hops []core.Addr) {
	var groups []int
	switch agents := min(a.Agent, 1) + min(b.Agent, 1); {
	case agents == 1 && a.Group == b.Group && a.Group != core.ParentGroup:
		groups = []int{a.Group}
	case agents == 0 && (a.Group == core.ParentGroup) != (b.Group == core.ParentGroup):
		groups = []int{a.Group, b.Group}
	}
	for _, group := range groups {
		for i := range r.site.Replicas(group) {
			if hop := (core.Addr{Peer: core.Peer{Group: group}, Replica: i + 1}); hop != a && hop != b {
				hops = append(hops, hop)
			}
		}
	}
	return hops
}

// Send implements core.World.
func (r *Router) Send(to core.Addr, envelope *wire.Envelope) {
	l := r.links[to]
	if l == nil || !l.deaf && !l.theyAreDeaf {
		r.World.Send(to, envelope)
		return
	}
	l.sent++
	marked := &wire.Envelope{Stamp: envelope.Stamp, Body: envelope.Body, Copied: &wire.Copied{Number: l.sent, Deaf: l.deaf}}
	r.World.Send(to, marked)
	wrapped := &wire.Envelope{Body: &wire.Envelope_Detour{Detour: &wire.Detour{From: encode(r.self), To: encode(to), Envelope: marked}}}
	for _, hop := range l.hops {
		r.World.Send(hop, wrapped)
	}
}

// Receive takes what the network has brought from a neighbour. It returns the
// envelope that this process is to read, if any, and who wrote it.
func (r *Router) Receive(neighbour core.Addr, envelope *wire.Envelope) (core.Addr, *wire.Envelope) {
	detour := envelope.GetDetour()
	if detour == nil {
		if envelope.Copied != nil || r.links[neighbour] != nil {
			l := r.link(neighbour)
			l.note(envelope.Copied)
			l.deaf = false
		}
		return neighbour, envelope
	}
	from, to := Ends(detour)
	switch hops := r.hops(from, to); {
	case from == neighbour && slices.Contains(hops, r.self):
		r.World.Send(to, envelope)
	case to == r.self && slices.Contains(hops, neighbour):
		if l := r.link(from); l.note(detour.Envelope.GetCopied()) {
			l.deaf = true
			return from, detour.Envelope
		}
	}
	return from, nil
}

// note takes an envelope's mark, and reports whether it is the newest yet.
func (l *link) note(mark *wire.Copied) bool {
	if mark == nil {
		l.theyAreDeaf = false
		return false
	}
	if l.seen != 0 && l.seen-mark.Number < recent {
		return false
	}
	l.seen, l.theyAreDeaf = mark.Number, mark.Deaf
	return true
}

// Ends returns who wrote a detour's envelope, and who is to read it.
func Ends(detour *wire.Detour) (from, to core.Addr) { return decode(detour.From), decode(detour.To) }

func encode(a core.Addr) *wire.Address {
	return &wire.Address{Group: uint32(a.Group), Agent: uint32(a.Agent), Replica: uint32(a.Replica)}
}

func decode(a *wire.Address) core.Addr {
	return core.Addr{Peer: core.Peer{Group: int(a.GetGroup()), Agent: int(a.GetAgent())}, Replica: int(a.GetReplica())}
}
