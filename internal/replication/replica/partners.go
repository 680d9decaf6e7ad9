package replica

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A Border is a core.World that can reach other sites. Only a parent's leader has partners.
type Border interface {
	SetPartners(partners []core.Partner)
}

// SetPartners implements core.SchedulerEnv. No session may end in the middle of a batch.
func (h *host) SetPartners(partners []core.Partner) {
	h.partners = &partners
	h.Background(func() {}, func() {
		h.sessions.SetPartners(*h.partners)
		h.replica.config.World.(Border).SetPartners(*h.partners)
	})
}

func (h *host) closeBorder() {
	if h.partners != nil {
		h.replica.config.World.(Border).SetPartners(nil)
	}
}

// fromPartner takes a partner's envelope. It has no say in this site's clocks, detours or elections.
func (r *Replica) fromPartner(from core.Addr, envelope *wire.Envelope) {
	if segment := envelope.GetSegment(); segment != nil && r.Serving() {
		r.host.deliver(from, envelope)
	} else if revoked := envelope.GetRevocations(); revoked != nil && r.Serving() {
		r.host.scheduler.(core.Partnered).PartnerRevoked(from.Partner(), revoked.All)
	}
}
