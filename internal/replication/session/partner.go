package session

import (
	"errors"
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A partner is not trusted to keep what it has this end hold small. Its session ends at these bounds.
const (
	// mostPartnerMessage is a core.Weight. Its large messages together may outweigh their bytes by that much in each decodingTime.
	mostPartnerMessage = 16 << 20
	decodingTime       = time.Second
	mostPartnerQueue   = 1 << 18
)

// SetPartners has a parent's table keep a session with each of some partners, and with no others.
func (t *Table) SetPartners(partners []core.Partner) {
	for _, number := range slices.Sorted(maps.Keys(t.links.partners)) {
		if l := t.links.partners[number]; !slices.ContainsFunc(partners, func(p core.Partner) bool { return p.Number == number }) {
			if l.session != nil {
				l.end()
			}
			t.flushes.Stop(&l.nextFlush)
			delete(t.links.partners, number)
		}
	}
	for _, p := range partners {
		if t.links.partners[p.Number] == nil {
			t.add(core.PartnerPeer(p.Number))
		}
	}
}

func (s *Session) overloaded() bool {
	return s.link.addr.Partner() != 0 && (len(s.in.partial) > mostPartnerMessage || len(s.out.queue) > mostPartnerQueue)
}

// replicas returns how many the peer's group may have.
func (l *link) replicas() int {
	if l.addr.Partner() != 0 {
		return core.MaxReplicas
	}
	return len(l.table.config.Site.Replicas(l.addr.Group))
}

// toSchedulers lists the links to the site's own schedulers, some of which are nil, and then those to partners.
func (ls *links) toSchedulers() []*link {
	all := slices.Clone(ls.schedulers)
	for _, number := range slices.Sorted(maps.Keys(ls.partners)) {
		all = append(all, ls.partners[number])
	}
	return all
}

var errTooHeavy = errors.New("the partner's message would take too much to decode")

// mayDecode is asked before a large message is.
func (s *Session) mayDecode(encoded []byte) error {
	if s.link.addr.Partner() == 0 {
		return nil
	}
	weight, ok := core.Weigh(encoded, &wire.Message{}, mostPartnerMessage)
	now := s.link.table.now()
	s.decodedUntil = max(s.decodedUntil, now).Add(decodingTime * time.Duration(weight-len(encoded)) / mostPartnerMessage)
	if !ok || s.decodedUntil > now.Add(decodingTime) {
		return errTooHeavy
	}
	return nil
}
