package parent

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

func (r *rig) overtaken(revision uint32) {
	r.hear(a, &wire.ToParent{Body: &wire.ToParent_Nudge{Nudge: &wire.Nudge{Job: first, Revision: revision, Overtaken: true}}})
}

func TestAMoveThatIsOvertakenIsAskedForAgain(t *testing.T) {
	t.Parallel()
	r := promised(t)
	r.nudge(a, 1)
	r.nudge(b, 1)
	r.expect("a ask, b ask")
	r.quote(a, first, room(20, 10))
	r.quote(b, first, room(20, 10))
	r.expect("a hold 1.2 at 20, b hold 1.2 at 20")
	r.overtaken(1)
	r.expect("")
	r.overtaken(2)
	r.expect("a abort 1.2, b abort 1.2, a ask, b ask")
	r.wantState(tuttiv1.State_STATE_PROMISED, "")
}

func TestOnlyABridgeThatHasNotConfirmedIsAskedToGiveAFirstHoldUp(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.decided(spec("a", "b"))
	r.site.Group(a).Slurm, r.site.Group(b).Slurm = &site.Slurm{}, &site.Slurm{}
	r.report(a, reportIn(wire.Phase_PHASE_COMMITTED))
	r.transcript()
	r.overtaken(1)
	r.expect("b abort 1.1")
	r.report(b, reportIn(wire.Phase_PHASE_COMMITTED))
	r.overtaken(1)
	r.expect("")
	r.wantState(tuttiv1.State_STATE_PROMISED, "")
}
