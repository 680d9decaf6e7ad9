package hosting_test

import (
	"errors"
	"testing"

	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
)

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
