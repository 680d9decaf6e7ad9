package pilot

import (
	"bytes"
	"cmp"
	"crypto/sha256"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
)

// Unpack keeps the stretch of its task that some orders bring, or fills that task in if they only name it.
func (p *Pilot) Unpack(orders *wire.PilotOrders) {
	switch brief, share := orders.Brief, cmp.Or(orders.Start, orders.Stage); {
	case brief == nil:
	case share != nil:
		sum := sha256.Sum256(p.task)
		if share.Task = (&wire.Task{}); !bytes.Equal(sum[:], brief.Digest) || proto.Unmarshal(p.task, share.Task) != nil {
			orders.Start, orders.Stage = nil, nil // Its next call says what it has.
		}
	default:
		if !bytes.Equal(brief.Digest, p.next.Briefed.GetDigest()) {
			p.task = nil
		}
		if brief.Offset == int64(len(p.task)) {
			p.task, p.due = append(p.task, brief.Data...), 0
		}
		p.next.Briefed = &wire.Brief{Digest: brief.Digest, Offset: int64(len(p.task))}
	}
}
