package child

import (
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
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

func TestAnAdminsRequeueHoldsATaskThatItsOwnerHadHeld(t *testing.T) {
	r := newRig(t)
	s := spec("ann", 16, 100, 100)
	s.Array = &tuttiv1.Array{Indices: "0-1"}
	array := r.submit(s)
	task := jobspec.TaskID(array, 0)
	r.until(10)
	r.wantCode(0, "ann", held(array, true))
	requeue := held(task, true)
	requeue.Requeue = true
	r.wantCode(0, "admin", requeue)
	r.wantCode(connect.CodePermissionDenied, "ann", held(task, false))
	r.until(30)
	r.wantCause(task, tuttiv1.Cause_CAUSE_HELD_BY_ADMIN)
	r.wantCode(connect.CodePermissionDenied, "ann", held(task, false))
}
