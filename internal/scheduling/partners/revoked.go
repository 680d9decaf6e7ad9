package partners

import (
	"slices"
	"time"

	"tutti/internal/contract/wire"
)

// Revoked saves a partner's revocations. If any is news the session begins afresh, since it may be with a thief.
func (d *Desk) Revoked(partner int, revoked []*wire.Revocation) {
	p := d.partners[partner-1]
	for _, r := range revoked {
		same := func(known *wire.Revocation) bool { return known.Replica == r.Replica }
		if !slices.ContainsFunc(p.row.Revoked, func(known *wire.Revocation) bool { return same(known) && known.Generation >= r.Generation }) {
			p.row.Revoked = append(slices.DeleteFunc(slices.Clone(p.row.Revoked), same), &wire.Revocation{Replica: r.Replica, Generation: r.Generation})
			p.save()
			p.shun(200 * time.Millisecond)
		}
	}
}
