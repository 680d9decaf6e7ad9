package explore

import (
	"errors"
	"testing"

	"tutti/internal/contract/knownbug"
)

func TestBothSitesChargeAGuestAlike(t *testing.T) {
	knownbug.Expect(t, "A guest's charge", errors.Join(Run(2199023256198, nil).Err, Run(15393162788884, nil).Err))
}
