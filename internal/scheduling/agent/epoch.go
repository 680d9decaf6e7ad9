package agent

import (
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
