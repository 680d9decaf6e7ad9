package bridge

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// tryHold does as the parent would with a part's quote, and waits until that start is past.
func (r *rig) tryHold(part *wire.Part, attempt uint32) *wire.Quote {
	q, start := r.quote(part), r.env.Time
	if q.Turn {
		start = core.Time(q.Estimate)
		r.say(&wire.ToChild{Body: &wire.ToChild_Hold{Hold: &wire.Hold{Part: part, Attempt: attempt, Revision: 1, Start: q.Estimate, Tasks: []*wire.Task{{}}}}})
		r.say(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: part.Job, Attempt: attempt, Revision: 1}}})
	}
	r.until(start.Sub(zero).Seconds() + 10)
	return q
}

func TestAPartFailsIfSlurmTakesItsProbeAndGoesOnRefusingItsPilots(t *testing.T) {
	for name, test := range map[string]struct {
		err   error
		fails bool
	}{
		"for good":        {Refusal("no --nodelist here"), true},
		"with no promise": {fmt.Errorf("%w: no --nodelist here", ErrVetoed), true},
		"in an outage":    {errors.New("unable to contact the controller"), false},
		"at a limit":      {ErrTooManyJobs, false},
	} {
		r, part := newRig(t), partOf(1000, 2)
		r.slurm.dislikes = func(job Submission) error {
			if job.Ticket != nil {
				return test.err
			}
			return nil
		}
		var q *wire.Quote
		for attempt := uint32(1); !q.GetRefused() && r.env.Time < at(900); attempt++ {
			q = r.tryHold(part, attempt)
		}
		if q.Refused != test.fails || r.env.Time < at(vetoPatience.Seconds()) || q.Refused && !strings.Contains(q.Reason, "no --nodelist here") {
			t.Errorf("%s: after %v the quote is %v", name, r.env.Time.Sub(zero), q)
		}
	}
}

func TestOneRefusedPilotFailsNoPartHoweverLongItThenWaits(t *testing.T) {
	r, part := newRig(t), partOf(1000, 2)
	r.quote(part)
	r.slurm.vetoes = true
	r.tryHold(part, 1)
	r.slurm.vetoes = false
	if r.until(700); r.lostStart() == nil || !r.quote(part).Turn {
		t.Errorf("its start was lost to %v, and the quote is %v", r.lostStart(), r.quote(part))
	}
}

func TestAPartSaysSoWhileSlurmRefusesItsReservations(t *testing.T) {
	r, part := newRig(t), partOf(1000, 2)
	r.slurm.refusal = errors.New("not in this partition")
	if r.tryHold(part, 1); !r.quote(part).Turn {
		t.Error("one refusal took its turn away")
	}
	r.hold(part, r.env.Time.Sub(zero).Seconds()+75)
	if q := r.quote(part); q.Turn || q.Refused || !strings.Contains(q.Reason, "not in this partition") {
		t.Errorf("the quote is %v", q)
	}
	r.slurm.refusal = nil
	if r.until(r.env.Time.Sub(zero).Seconds() + refusalPause.Seconds()); !r.quote(part).Turn {
		t.Errorf("it is not tried again: %v", r.quote(part))
	}
}

func TestPartsThatSlurmRefusesFailAndStopNoOther(t *testing.T) {
	r, sound := newRig(t), partOf(1000, 1)
	r.slurm.dislikes = func(job Submission) error {
		if job.User != "" && job.Size > 1 {
			return ErrVetoed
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
	if q := r.quote(part); !q.Refused {
		t.Errorf("a refused part still waits: %s", q.Reason)
	}
	if !r.quote(sound).Turn {
		t.Error("a sound part waits on idle nodes")
	}
}

func TestAPilotThatSlurmHasRequeuedIsReplaced(t *testing.T) {
	r := newRig(t)
	r.commit(partOf(1000, 2), 75)
	r.until(10)
	first := r.book.find(1000, 1).pieces[0].job().ID
	r.slurm.job(first).Requeued, r.slurm.did = true, nil
	r.until(15)
	r.wantDone(fmt.Sprintf("cancel %d, submit 1000-1-1-0r", first))
}
