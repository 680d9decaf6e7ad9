package bridge

import (
	"strings"
	"testing"
)

func TestAQOSWithTooManyJobsHoldsUpOnlyItsOwn(t *testing.T) {
	t.Parallel()
	r, asked := newRig(t), map[string]bool{}
	r.slurm.state.Unprivileged = true
	r.slurm.dislikes = func(s Submission) error {
		if asked[s.Label[:4]] = true; s.QOS == "debug" {
			return ErrTooManyJobs
		}
		return nil
	}
	r.until(20)
	for i, qos := range []string{"debug", "debug", "normal"} {
		part := partOf(uint64(1000*(i+1)), 1)
		part.Pieces[0].Qos = qos
		r.quote(part)
		r.until(float64(25 + 5*i))
	}
	if !asked["1000"] || asked["2000"] || !asked["3000"] {
		t.Errorf("Slurm was asked for the jobs of %v", asked)
	}
}

func TestAQueuedPieceThatPassesALimitForOneJobSaysSo(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.slurm.state.Unprivileged = true
	r.until(20)
	r.quote(partOf(1000, 2))
	r.until(21)
	r.slurm.job(9000).Unfit, r.slurm.job(9000).Reason = true, "QOSMaxNodePerJobLimit"
	r.until(100)
	if q := r.quote(partOf(1000, 2)); !strings.Contains(q.Reason, "allows no job of its size (QOSMaxNodePerJobLimit)") {
		t.Errorf("its quote is %v", q)
	}
}
