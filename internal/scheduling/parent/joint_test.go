package parent

import (
	"slices"
	"testing"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

func TestAClockThatIsOutOfStepEndsAJointStartOnlyIfThatLasts(t *testing.T) {
	r := newRig(t)
	r.submit(spec("a", "b"))
	r.expect("a ask, b ask")
	r.quote(a, first, &wire.Quote{Surveyed: true})
	r.quote(b, first, &wire.Quote{Surveyed: true})
	r.survey(a, 7200)
	r.survey(b, 0)
	r.cut(b)
	r.until(8)
	r.env.OutOfStep[b] = true
	r.open(b)
	if aims := r.survey(b, 0); len(aims) > 0 {
		t.Fatalf("just after the cut, the joint start became %v", aims)
	}
	r.until(8.1 + core.LinkLease.Seconds())
	if aims := r.aims(); !slices.Contains(aims, int64(core.Never)) {
		t.Errorf("after a whole lease, the joint start became %v", aims)
	}
	r.env.OutOfStep[b] = false
	r.until(9 + core.LinkLease.Seconds())
	if aims := r.aims(); !slices.Contains(aims, at(7200)) {
		t.Errorf("with the clock in step again, it became %v", aims)
	}
}

// A part that awaits absent nodes could start 5 s after each survey, by a clock that may be a little ahead.
func TestAJointStartThatSlipsAlongWithTheClockIsToldOnce(t *testing.T) {
	r := newRig(t)
	r.submit(spec("a", "b"))
	r.expect("a ask, b ask")
	r.quote(a, first, &wire.Quote{Surveyed: true})
	r.quote(b, first, &wire.Quote{Surveyed: true})
	r.survey(b, 0)
	r.survey(a, 5.3)
	r.until(1)
	if aims := r.survey(a, 6.3); len(aims) > 0 {
		t.Errorf("each survey leads to another: %v", aims)
	}
}

// survey returns the joint starts that follow from the first workflow's having room on a cluster from a time on.
func (r *rig) survey(group int, from float64) []int64 {
	r.env.Drain()
	r.hear(group, &wire.ToParent{Body: &wire.ToParent_Survey{Survey: &wire.Survey{Parts: []*wire.Openings{{Job: first, Edges: []int64{at(from)}}}}}})
	r.until(r.env.Time.Sub(core.Time(at(0))).Seconds() + 0.01)
	return r.aims()
}

// aims returns the joint starts that have been sent.
func (r *rig) aims() (aims []int64) {
	for _, sent := range r.env.Drain() {
		for _, aim := range sent.Message.GetToChild().GetAims().GetParts() {
			aims = append(aims, aim.Start)
		}
	}
	return aims
}
