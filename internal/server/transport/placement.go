package transport

import (
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A group may gain replicas, or move one, while its peers run with an older site file. So each replica of such a
// group tells them its placement as they connect, and passes on a later one. A replica that has moved cannot be
// dialled until that is known. So it calls those that dial it, only to tell them.

// announceEvery is the mean time between such calls to a peer that has not connected.
const announceEvery = 500 * time.Millisecond

// placements has the latest that this process has heard of for each group, if that is later than its roster's.
type placements struct {
	mu    sync.Mutex
	later map[int]*wire.Placement
}

// LaterPlacement returns the latest of a group that this process has heard of, or nil if that is its roster's.
func (t *Transport) LaterPlacement(group int) *wire.Placement {
	t.placements.mu.Lock()
	defer t.placements.mu.Unlock()
	return t.placements.later[group]
}

// placement returns the latest of a group, and whether it is later than the roster's.
func (t *Transport) placement(group int) (_ *wire.Placement, later bool) {
	if p := t.LaterPlacement(group); p != nil {
		return p, true
	}
	own := t.Site.Placement(group)
	return &wire.Placement{Number: own.Number, Addresses: own.Addresses}, false
}

// Addresses returns where a group's replicas are, as far as this process has heard.
func (t *Transport) Addresses(group int) []string {
	if p, later := t.placement(group); later {
		return p.Addresses
	}
	return t.Credential.Schedulers[group].Addresses
}

// awaitAddress returns that of a replica once it has one, or "" once the transport is closed.
func (t *Transport) awaitAddress(l *link) string {
	for t.ctx.Err() == nil {
		if addresses := t.Addresses(l.peer.Group); l.peer.Replica <= len(addresses) {
			return addresses[l.peer.Replica-1]
		}
		t.rest(time.Duration(core.Never), l.nudge)
	}
	return ""
}

// ownPlacement returns what to tell a peer of this process's group, or nil. Of agents, only relays tell their blocks.
func (t *Transport) ownPlacement(peer core.Addr) *wire.Envelope {
	p, _ := t.placement(t.self.Group)
	if p.Number == 0 || t.self.Agent != 0 && (peer.Agent == 0 || !t.isRelay()) {
		return nil
	}
	return &wire.Envelope{Body: &wire.Envelope_Placement{Placement: p}}
}

// takePlacement takes that of a peer's group.
func (t *Transport) takePlacement(from core.Addr, p *wire.Placement) {
	known, _ := t.placement(from.Group)
	if p.Number <= known.Number || len(p.Addresses) == 0 || len(p.Addresses) > core.MaxReplicas {
		return
	}
	if from.Agent != 0 {
		// A relay could misdirect its block, so its word is only a reason to ask the replicas.
		if t.visits() {
			t.visitReplicas()
		}
		return
	}
	t.placements.mu.Lock()
	if t.placements.later[from.Group].GetNumber() < p.Number {
		t.placements.later[from.Group] = p
	}
	t.placements.mu.Unlock()
	t.Log.Info("a scheduler's replicas have changed", "scheduler", t.Site.GroupName(from.Group), "addresses", p.Addresses)
	for _, l := range t.links {
		if l.peer.Group == from.Group && l.peer.Agent == 0 {
			l.wakeDialler()
		}
		if news := t.ownPlacement(l.peer); news != nil && from.Group == t.self.Group {
			l.send(news)
		}
	}
	if moved := t.moved.Load(); moved != nil {
		(*moved)()
	}
}

// OnMove has a function called, on any goroutine, whenever Addresses has changed.
func (t *Transport) OnMove(moved func()) { t.moved.Store(&moved) }

// keepAnnouncing calls a replica that should dial this one, whenever it has not.
func (t *Transport) keepAnnouncing(l *link) {
	for wait := time.Duration(0); t.rest(wait, nil); wait = around(announceEvery) {
		l.mu.Lock()
		connected := l.conn != nil
		l.mu.Unlock()
		if !connected && l.peer.Replica <= len(t.Addresses(l.peer.Group)) {
			t.announce(l)
		}
	}
}

// announce says nothing of a failure, since the peer may simply be down. The revocations end its connection to this replica's old machine.
func (t *Transport) announce(l *link) {
	raw, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(t.ctx, "tcp", t.awaitAddress(l))
	if err != nil {
		return
	}
	defer raw.Close()
	c, err := t.handshake(l, raw, Protocol)
	if err != nil || raw.SetDeadline(time.Now().Add(deadAfter)) != nil {
		return
	}
	revocations := &wire.Envelope{Body: &wire.Envelope_Revocations{Revocations: &wire.Revocations{All: t.Credential.Revoked.All()}}}
	if t.write(l.peer, c, []*wire.Envelope{revocations, t.ownPlacement(l.peer)}) == nil {
		_, _ = io.Copy(io.Discard, c) // The peer hangs up once it has read them.
	}
}

// hearAnnouncement serves such a call. Nothing in it reaches the process.
func (t *Transport) hearAnnouncement(l *link, conn *tls.Conn) {
	defer conn.Close()
	if _, err := conn.Write([]byte{welcome}); err != nil || conn.SetDeadline(time.Now().Add(deadAfter)) != nil {
		return
	}
	for range 2 {
		envelope, err := readFrame(conn, make([]byte, headerSize), MaxFrame)
		if err != nil || envelope.GetRevocations() == nil && envelope.GetPlacement() == nil || t.deliver(l, nil, envelope) != nil {
			return
		}
	}
}
