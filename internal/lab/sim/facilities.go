package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/lab/facility"
	"tutti/internal/scheduling/hosting"
)

// The simulation's own addresses, ids and times are in package facility's global terms. The code under test has local ones.

// local returns an address as a facility knows it.
func local(f *facility.Facility, addr core.Addr) core.Addr {
	addr.Group = f.Local(addr.Group)
	return addr
}

// global is the inverse of local.
func global(f *facility.Facility, addr core.Addr) core.Addr {
	addr.Group = f.Global(addr.Group)
	return addr
}

// Facility returns the one that a group is in.
func (s *Sim) Facility(group int) *facility.Facility { return s.facilities.Of(group) }

// call puts a request to a group, as an admin, and calls done once.
func (s *Sim) call(group int, user string, request proto.Message, done func(proto.Message, error)) {
	if slurm := s.slurmOf(group); slurm != nil {
		response, err := slurm.serve(request)
		s.delay(0, func() { done(response, err) })
		return
	}
	f := s.facilities.Of(group)
	s.backend.call(group, user, f.Request(request), func(response proto.Message, err error) { done(f.Response(response), f.Refusal(err)) })
}

// makePartners has each facility offer all that it has to the others, and moves the trace's zero to when their links are open.
func (s *Sim) makePartners() {
	if len(s.facilities.All) == 1 {
		return
	}
	card := func(f *facility.Facility) *tuttiv1.PartnerCard {
		return &tuttiv1.PartnerCard{Authority: []byte(f.Site.Name)}
	}
	var farthest time.Duration
	for _, f := range s.facilities.All {
		farthest = max(farthest, f.Distance(f.Partners()[0]))
		for _, request := range f.Partnerships(s.trace, s.options.OtherUsers, card) {
			if _, err := Ask[*tuttiv1.PartnersResponse](s, f.Parent(), request); err != nil {
				s.fail("%s cannot be a partner of %s: %w", f.Site.Name, request.Name, err)
			}
		}
	}
	const crossings = 20
	s.zero = epoch.Add((s.now.Sub(epoch) + crossings*farthest).Truncate(time.Second) + 3*time.Second)
}

// A hostingEnv tells a facility which workflow each of its guests stands for.
type hostingEnv struct {
	core.SchedulerEnv
	facility *facility.Facility
}

func (e hostingEnv) Put(key core.Key, row proto.Message) {
	switch row := row.(type) {
	case *rows.Guest:
		if key.Table() == hosting.Table {
			e.facility.NoteGuest(row.Id, int(row.Partner), row.HomeJob)
		}
	case *rows.ParentSubmission:
		e.facility.NoteOwn(row.Job)
	}
	e.SchedulerEnv.Put(key, row)
}

// SetPartners implements replica.Border.
func (l *life) SetPartners(partners []core.Partner) { l.partners = partners }

// admits reports whether the process takes envelopes from an address that is local to it.
func (l *life) admits(from core.Addr) bool {
	return from.Partner() == 0 || slices.ContainsFunc(l.partners, func(p core.Partner) bool { return p.Number == from.Partner() })
}

// SetPartners opens a session once both parents want it. In direct mode none ends.
func (h *host) SetPartners(partners []core.Partner) {
	for _, p := range partners {
		other := h.hosts[h.facility.Global(core.PartnerPeer(p.Number).Group)][0]
		if !slices.Contains(h.partners, other) {
			h.partners = append(h.partners, other)
			if slices.Contains(other.partners, h) {
				h.sim.delay(0, func() { connectHosts(h, other) })
			}
		}
	}
}
