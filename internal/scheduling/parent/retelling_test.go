package parent

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

// retelling has a new leader with open links, and more workflows than it can name in a batch. It returns the last one's spec.
func retelling(t *testing.T, jammed map[int]bool) (*rig, *tuttiv1.JobSpec) {
	t.Helper()
	r := newRig(t)
	for range 4*walkSlice - 1 {
		r.submit(spec("a", "b"))
	}
	last := spec("a", "b")
	last.Key = "last"
	r.submit(last)
	r.failOver()
	r.env.Jammed = jammed
	r.open(a)
	r.open(b)
	r.drain()
	return r, last
}

func TestARetriedSubmissionDoesNotWaitForTheWalks(t *testing.T) {
	t.Parallel()
	r, last := retelling(t, nil)
	r.submit(last)
	if sent := r.transcript(); strings.Count(sent, "ask") != 2 {
		t.Errorf("the clusters were sent %.200q", sent)
	}
}

func TestAWalkGivesWayOnACongestedLink(t *testing.T) {
	t.Parallel()
	r, _ := retelling(t, map[int]bool{a: true})
	named := func(group int, by float64) (count int) {
		r.until(by)
		for _, pt := range r.link(group).parts {
			if pt.reconciled() {
				count++
			}
		}
		return count
	}
	soon := walkPatience.Seconds() / 2
	if onA, onB := named(a, soon), named(b, soon); onA != walkSlice || onB != 4*walkSlice {
		t.Errorf("at first it has come to %d and %d", onA, onB)
	}
	if onA := named(a, 4*walkPatience.Seconds()); onA != 4*walkSlice {
		t.Errorf("in the end it has come to %d", onA)
	}
}
