package bridge

import (
	"errors"
	"testing"

	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
)

// lostStart returns why the hold was given up, or nil.
func (r *rig) lostStart() error {
	if report := r.report(); report.Phase == wire.Phase_PHASE_ENDED {
		return errors.New(report.Reason)
	}
	return nil
}

func TestAPromiseOutlastsAStepInItsHomesTime(t *testing.T) {
	r := newRig(t, running(1, 600, 0, 1, 2, 3))
	r.commit(guestOf(1000), 685)
	r.say(&wire.ToChild{Body: &wire.ToChild_Retime{Retime: &wire.Retime{Job: 1000, Attempt: 1, Revision: 1, Start: int64(at(700))}}})
	knownbug.Expect(t, "E86", r.lostStart())
}

func TestAHoldGoesOnceNoReaperWouldRemoveIt(t *testing.T) {
	r := newRig(t, running(1, 600, 0, 1, 2, 3))
	r.commit(partOf(1000, 2), 675)
	r.slurm.pulseRefusal = ErrNoReaper
	var wrong error
	if r.until(60); len(r.slurm.state.Reservations) > 0 {
		wrong = errors.New("the hold would outlast the bridge")
	}
	knownbug.Expect(t, "E115", wrong)
}

func TestAHoldKeepsItsStartThoughSlurmKeepsItsOnlyNodesCompleting(t *testing.T) {
	r := newRig(t, running(1, 600, 0, 1, 2, 3))
	r.commit(partOf(1000, 4), 675)
	r.until(600)
	*r.slurm.job(1) = Job{ID: 1, State: Completing, End: at(620), Nodes: []int32{0}}
	r.until(690)
	knownbug.Expect(t, "E75", r.lostStart())
}
