package bridge

import (
	"cmp"
	"errors"
	"time"

	"tutti/internal/contract/core"
)

// Whatever Slurm turns down is asked for again, and its owner is told Slurm's words meanwhile. If it is a
// job that Slurm goes on refusing for vetoPatience, its workflow fails. A fault of the controller's fails none.

// A veto is a run of refusals of one thing. The zero value is none.
type veto struct {
	err         error
	first, last core.Time
}

// note takes the answer to one more try. Nil ends the run.
func (v *veto) note(err error, now core.Time) {
	if err == nil {
		*v = veto{}
	} else {
		*v = veto{err, cmp.Or(v.first, now), now}
	}
}

func (v veto) lasted(d time.Duration) bool { return v.err != nil && v.last.Sub(v.first) >= d }

// aboutTheJob returns an error of Submit if Slurm has judged the job itself, and otherwise nil.
func aboutTheJob(err error) error {
	if errors.Is(err, ErrVetoed) || isRefusal(err) {
		return err
	}
	return nil
}

// holdVetoes are those of one workflow's holds. A new leader begins to count afresh.
type holdVetoes struct{ reservation, pilot veto }

func (b *book) noteReservation(h *hold, err error) {
	v := b.vetoes[h.id.Job]
	v.reservation.note(err, b.env.Now())
	b.vetoes[h.id.Job] = v
}

func (b *book) notePilot(h *hold, err error) {
	v := b.vetoes[h.id.Job]
	v.pilot.note(aboutTheJob(err), b.env.Now())
	b.vetoes[h.id.Job] = v
}

// vetoed says why a workflow is to have no hold just now, or returns "". A single refusal
// of a reservation is no reason, since a job may have taken its nodes since the last scan.
func (b *book) vetoed(job uint64) (why string, final bool) {
	switch v, now := b.vetoes[job], b.env.Now(); {
	case v.pilot.lasted(vetoPatience) && now < v.pilot.last.Add(vetoPatience):
		return v.pilot.err.Error(), true
	case v.reservation.lasted(refusalPause) && now < v.reservation.last.Add(refusalPause):
		return "Slurm refuses its reservation: " + v.reservation.err.Error(), false
	}
	return "", false
}
