package bridge

import (
	"errors"
	"fmt"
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

func TestAPilotOutlastsAnOutageThatKeepsItsLastBytesBack(t *testing.T) {
	f := started(t)
	f.endScript(wire.Outcome_OUTCOME_COMPLETED, 0)
	p := f.book.find(1000, 1).pieces[0]
	f.call.Delivering, f.slurm.job(f.pilot).End = true, p.lastEnd()
	var wrong error
	if f.pass(180); p.delivering() && f.slurm.job(f.pilot).End < f.env.Time {
		wrong = errors.New("Slurm is to end the job that has the only copy") //nolint:staticcheck // It is a name.
	}
	knownbug.Expect(t, "F112", wrong)
}

func TestAPartFailsIfSlurmTakesItsProbeAndRefusesItsPilot(t *testing.T) {
	r, part := newRig(t), partOf(1000, 2)
	r.quote(part)
	r.slurm.longest = 1
	r.commit(part, 75)
	var wrong error
	if r.until(700); !r.report().Fatal && !r.quote(part).Refused {
		wrong = r.lostStart()
	}
	knownbug.Expect(t, "T29-3", wrong)
}

func TestPartsThatAPluginRefusesWithAnUncommonCodeFailAndStopNoOther(t *testing.T) {
	r, sound := newRig(t), partOf(1000, 1)
	r.slurm.dislikes = func(job Submission) error {
		if job.User != "" && job.Size > 1 {
			return errors.New("sbatch: error: Batch job submission failed: Node count specification invalid")
		}
		return nil
	}
	var part *wire.Part
	for i := range maxProbes {
		part = partOf(uint64(2000+i), 2)
		part.Limit *= int64(2 + i)
		r.quote(part)
	}
	r.until(5)
	r.quote(sound)
	r.until(2 * vetoPatience.Seconds())
	var wrong error
	if q := r.quote(part); !q.Refused {
		wrong = fmt.Errorf("a refused part still waits: %s", q.Reason)
	}
	if !r.quote(sound).Turn {
		wrong = errors.Join(wrong, errors.New("a sound part waits on idle nodes"))
	}
	knownbug.Expect(t, "T29-2", wrong)
}
