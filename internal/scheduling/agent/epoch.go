package agent

import (
	"math"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// lastOrders tell a restored scheduler until when the lost one was at work. The latest epoch comes first.
type lastOrders [2]struct {
	epoch uint64
	at    core.Time
}

func (l *lastOrders) note(epoch uint64, now core.Time) {
	if epoch != l[0].epoch {
		l[1] = l[0]
	}
	l[0].epoch, l[0].at = epoch, now
}

func (l *lastOrders) list() (orders []*wire.LastOrder) {
	for _, last := range l {
		if last.at != 0 {
			orders = append(orders, &wire.LastOrder{Epoch: last.epoch, At: int64(last.at)})
		}
	}
	return orders
}

// unknownEpoch is that of an order to an earlier incarnation. No scheduler takes it for its own.
const unknownEpoch = math.MaxUint64

// saveProgress follows each order which shows that the scheduler may have begun another attempt of some job, here or elsewhere.
// Its time outlasts this incarnation, or a restart would look as if the lost scheduler had fallen silent sooner.
func (a *Agent) saveProgress(p *wire.Progress) {
	if a.keep != nil {
		a.greeting = proto.CloneOf(a.greeting) // The old one may still be on its way.
		a.greeting.Progress = &wire.Progress{Own: p.GetOwn(), Parents: p.GetParents(), Ordered: int64(a.env.Now())}
		a.keep(a.greeting.Progress)
	}
}
