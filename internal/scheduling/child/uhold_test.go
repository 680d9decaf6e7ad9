package child

import (
	"testing"

	"tutti/api/tuttiv1"
)

func TestAnAdminMayHoldAJobAsItsOwnerWould(t *testing.T) {
	r := newRig(t)
	r.submit(spec("ann", 16, 100, 100))
	id := r.submit(spec("ann", 16, 100, 100))
	r.wantCode(0, "admin", held(id, true))
	asOwner := held(id, true)
	asOwner.AsOwner = true
	r.wantCode(0, "ann", asOwner)
	r.wantCause(id, tuttiv1.Cause_CAUSE_HELD_BY_ADMIN)
	r.wantCode(0, "admin", asOwner)
	r.wantCause(id, tuttiv1.Cause_CAUSE_HELD)
	r.wantCode(0, "ann", held(id, false))
}
