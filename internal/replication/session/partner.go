package session

import (
	"maps"
	"slices"

	"tutti/internal/contract/core"
)

// A partner is not trusted to keep what it has this end hold small. Its session ends at these bounds.
const (
	mostPartnerMessage = 32 << 20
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
