package core

import (
	"time"

	"tutti/internal/contract/wire"
)

// MaxReplicas is the most that a group has.
const MaxReplicas = 5

// MaxOffsetError is how far off a home may be in converting a time for a partner, if there is to be a start.
const MaxOffsetError = 250 * time.Millisecond

// Parting is how many times slower than the clock two sites' times move apart, at most.
const Parting = 300

// A Partner is another site, with whose parent this site's has a session.
type Partner struct {
	// Number counts from 1.
	Number int
	Name   string
	// Authority and Addresses are those of its card.
	Authority []byte
	Addresses []string
	// Revoked has the latest revocations of its parent's replicas.
	Revoked []*wire.Revocation
}

// A Partnered scheduler is one that may call SetPartners.
type Partnered interface {
	// PartnerRevoked takes revocations that the partner's authority has signed.
	PartnerRevoked(partner int, revoked []*wire.Revocation)
}

// PartnerPeer returns the other end of the session with a partner.
func PartnerPeer(number int) Peer { return Peer{Group: -number} }

// Partner returns the number of the partner whose parent p is, or 0 if p is of this site.
func (p Peer) Partner() int { return max(0, -p.Group) }

// Remote reports whether a group is a partner's cluster, as the parent numbers those.
func Remote(group int) bool { return group >= MaxGroups }

// TieBreak puts workflows in the order of their submissions, and is the same at every site. Salt tells homes apart.
func TieBreak(submitted Time, job uint64, salt uint32) uint64 {
	const numberBits, saltBits = 20, 12
	return uint64(submitted.Seconds())<<(numberBits+saltBits) | job/MaxGroups%(1<<numberBits)<<saltBits | uint64(salt%(1<<saltBits))
}
