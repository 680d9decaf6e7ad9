package hosting_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
)

func TestAGuestIsBilledThoughItsHomeNeverReturns(t *testing.T) {
	r := newRig(t, 100)
	r.start(part(5000, 2), 2)
	r.parent.Disconnected(homePeer)
	r.wait(time.Hour)
	var wrong error
	if len(r.call(r.parent, &tuttiv1.HistoryRequest{}).(*tuttiv1.HistoryResponse).Jobs) == 0 {
		wrong = errors.New("an hour after its run, the history lacks it")
	}
	knownbug.Expect(t, "F88", wrong)
}

// It weighs one running guest's report, since starting as many as the offer allows would take minutes.
func TestAnInventoryFitsInAMessageWhateverIsOffered(t *testing.T) {
	const mostWeight = 16 << 20
	p, offer, each := newPair(t), offerOf(1e6), 0
	offer.Parts = 100_000
	p.host.offer(offer)
	p.submit(workflow(500, there(1)))
	p.garble = func(m *wire.ToPartner) []*wire.ToPartner {
		if inventory := m.GetNews().GetNews().GetInventory(); inventory != nil {
			each = core.Weight(inventory)
		}
		return []*wire.ToPartner{m}
	}
	p.reconnect()
	p.wait(time.Second)
	var wrong error
	if each*int(offer.Parts) > mostWeight {
		wrong = fmt.Errorf("no link would open with over %d such guests", mostWeight/each)
	}
	knownbug.Expect(t, "E112", wrong)
}

func TestAHomeCannotBackdateAGuest(t *testing.T) {
	r, guest := newRig(t, 100), part(5000, 1)
	guest.Order = &wire.SharedOrder{Since: 1}
	r.ask(guest)
	var wrong error
	for _, order := range r.toChild {
		if order.GetAsk().GetPart().GetOrder().GetSince() == 1 {
			wrong = errors.New("under a cap it has waited since 1970")
		}
	}
	knownbug.Expect(t, "E61", wrong)
}
