package transport

import (
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

// This is an agent's part in a cluster that has relays. It stays connected to its block's
// relays. It visits a replica to get a key, and while its process has anything to send there.

const (
	// settling is how long an agent that has learnt of its relays gives them before it turns to the replicas.
	// It gives them a round of its rota if that is longer, since they are busy while their blocks boot.
	settling = 3 * time.Second
	// visitLasts is how long it then stays after its last word to any.
	visitLasts = 10 * time.Second
	// mostRelayPause is the longest mean time between tries to reach a relay at one address.
	mostRelayPause = 4 * time.Second
)

var errVisitOver = errors.New("the visit is over")

// A member is an agent's state in such a cluster.
type member struct {
	block site.Block
	rota  *rota

	mu sync.Mutex
	// By replica, issuers has the one that is current, and held that of this agent's key.
	issuers, held map[int]uint64
	// settledAt is zero until a replica has told it of its relays.
	settledAt, visitUntil time.Time
}

// visits reports whether this is a member that has no lasting connections to the replicas. One that listens has, so that they know where.
func (t *Transport) visits() bool { return t.member != nil && t.port == nil }

func (t *Transport) isRelay() bool { return t.member != nil && t.member.block.IsRelay(t.self.Agent) }

func around(mean time.Duration) time.Duration { return mean/2 + rand.N(mean) }

// rest reports whether the transport is still open after some time, or after a link's next nudge.
func (t *Transport) rest(d time.Duration, nudge <-chan struct{}) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-t.ctx.Done():
		return false
	case <-timer.C:
	case <-nudge:
	}
	return true
}

func (l *link) wakeDialler() {
	select {
	case l.nudge <- struct{}{}:
	default:
	}
}

// attempt dials a peer once, and serves the connection until it ends.
func (t *Transport) attempt(l *link, address string) error {
	c, err := t.dialOnce(l, address)
	visit := l.peer.Agent == 0
	if visit {
		t.member.rota.noteTry(err)
	}
	if err == nil {
		c.visit = visit
		t.serve(l, c)
	}
	return err
}

func (t *Transport) dialOnce(l *link, address string) (*connection, error) {
	raw, err := (&net.Dialer{Timeout: connectTimeout, KeepAlive: -1}).DialContext(t.ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c, err := t.handshake(l, raw, MemberProtocol)
	if err != nil {
		raw.Close()
	}
	return c, err
}

// headStart keeps two agents that need each other from dialling at once, which would end both connections.
const headStart = time.Second

// keepAttached keeps a connection to a relay or an arbiter. If that needs this agent too, either may have opened
// it. But neither can leave that to the other, whose end of an idle connection may outlast this one's by minutes.
func (t *Transport) keepAttached(l *link) {
	pause, failed := redialEvery, false
	for wait := time.Duration(0); t.rest(wait, l.nudge); {
		if t.self.Agent < l.peer.Agent && t.dials(l.peer, t.self) {
			t.rest(headStart, nil)
		}
		if c := l.current(); c != nil {
			<-c.ctx.Done()
			wait = around(redialEvery)
			continue
		}
		address := t.relays.get(l.peer.Agent)
		if address == "" {
			wait = time.Duration(core.Never)
			continue
		}
		err := t.attempt(l, address)
		if err == nil {
			pause = redialEvery
		} else if !failed && t.ctx.Err() == nil {
			t.Log.Warn("cannot reach a relay or arbiter", "peer", t.name(l), "address", address, "error", err)
		}
		wait, pause, failed = around(pause), min(2*pause, mostRelayPause), err != nil
	}
}

// keepVisiting dials a replica whenever there is a reason to.
func (t *Transport) keepVisiting(l *link) {
	m := t.member
	t.awaitAddress(l)
	t.rest(m.rota.firstTry((t.self.Agent+l.peer.Replica)%len(t.Addresses(t.self.Group))), m.rota.letIn)
	again, failed, rejections := false, false, 0
	for t.ctx.Err() == nil {
		if !m.hasReason(l) && t.relays.list(m.block.Relays) != nil {
			t.rest(time.Duration(core.Never), l.nudge)
			again = false
			continue
		}
		if (again || m.rota.turnedAway.Load()) && !t.rest(m.rota.untilTurn(rejections), nil) {
			return
		}
		address := t.awaitAddress(l)
		err := t.attempt(l, address)
		if err != nil && !failed && t.ctx.Err() == nil {
			t.Log.Warn("cannot reach a peer", "peer", t.name(l), "address", address, "error", err)
		}
		again, failed = true, err != nil
		if errors.Is(err, errRejected) {
			rejections++
		} else if err == nil {
			rejections = 0
		}
	}
}

func (m *member) hasReason(l *link) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return l.keys.Load() == nil || m.held[l.peer.Replica] != m.issuers[l.peer.Replica] || time.Now().Before(m.visitUntil)
}

// sendsToReplicas notes that the process wants the direct way. It visits every replica, since any may lead next.
func (t *Transport) sendsToReplicas() {
	m := t.member
	m.mu.Lock()
	settled := !m.settledAt.IsZero() && !time.Now().Before(m.settledAt)
	m.mu.Unlock()
	if settled {
		t.visitReplicas()
	}
}

func (t *Transport) visitReplicas() {
	m := t.member
	m.mu.Lock()
	defer m.mu.Unlock()
	m.visitUntil = time.Now().Add(visitLasts)
	for i := range t.cluster.Replicas {
		t.links[t.replica(i+1)].wakeDialler()
	}
}

func (t *Transport) replica(number int) core.Addr {
	return core.Addr{Peer: core.Peer{Group: t.self.Group}, Replica: number}
}

// join returns the first thing that an agent says to a replica.
func (t *Transport) join(conn *tls.Conn) *wire.Envelope {
	join := &wire.Join{}
	if t.port != nil {
		join.Address = t.listenBeside(conn)
	}
	return &wire.Envelope{Body: &wire.Envelope_Join{Join: join}}
}

// learn takes a directory from a replica, or from a relay, which has no key to give.
func (t *Transport) learn(l *link, c *connection, d *wire.Directory) error {
	m, replica := t.member, t.links[t.replica(int(d.Replica))]
	if replica == nil || l != replica && (!t.visits() || !m.block.IsRelay(l.peer.Agent)) {
		return nil
	}
	news := t.learnAddresses(d.Relays)
	if m == nil {
		return nil
	}
	keyed := l == replica && d.Key != nil
	if keyed {
		keys, err := newSharedKeys(d.Key)
		if err != nil {
			return err
		}
		if err := t.holdKeys(l, c, keys); err != nil {
			return err
		}
	}
	news = m.noteIssuer(d, keyed) || news
	switch {
	case t.isRelay() && news:
		t.passOnDirectory()
	case t.port != nil:
	case keyed:
		t.leaveWhenDone(c)
	case news:
		replica.wakeDialler()
	}
	return nil
}

// learnAddresses reports whether any was news.
func (t *Transport) learnAddresses(entries []*wire.RelayAddress) (news bool) {
	known := t.listeners(t.self.Agent)
	for _, entry := range entries {
		if slices.Contains(known, int(entry.Agent)) && t.relays.set(int(entry.Agent), entry.Address) {
			news = true
			if l := t.links[t.agent(int(entry.Agent))]; l != nil {
				l.wakeDialler()
			}
		}
	}
	return news
}

// holdKeys refuses those of a replica that has just been revoked.
func (t *Transport) holdKeys(l *link, c *connection, keys *sharedKeys) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	err := t.Credential.Revoked.Check(c.id)
	if err == nil {
		l.keys.Store(keys)
	}
	return err
}

// noteIssuer reports whether a directory's is news.
func (m *member) noteIssuer(d *wire.Directory, keyed bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	replica := int(d.Replica)
	news := m.issuers[replica] != d.Issuer
	m.issuers[replica] = d.Issuer
	if keyed {
		m.held[replica] = d.Issuer
	}
	if m.settledAt.IsZero() {
		m.settledAt = time.Now().Add(max(settling, m.rota.round))
	}
	return news
}

// leaveWhenDone ends a visit to a replica once the process has no more to send there.
func (t *Transport) leaveWhenDone(c *connection) {
	t.member.mu.Lock()
	left := time.Until(t.member.visitUntil)
	t.member.mu.Unlock()
	if left <= 0 {
		c.end(errVisitOver)
	} else if c.ctx.Err() == nil {
		time.AfterFunc(left, func() { t.leaveWhenDone(c) })
	}
}
