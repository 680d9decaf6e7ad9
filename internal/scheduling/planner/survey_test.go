package planner

import (
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

func TestASlowSurveyDoesNotUndoALaterOne(t *testing.T) {
	r := newRig(t, twoKinds)
	r.Watch(r.partOf(1000, "ann", 16, time.Minute))
	found := func(edge int64) *surveyed {
		return &surveyed{part: r.parts.byJob[1000], openings: &wire.Openings{Edges: []int64{edge}}, digest: uint64(edge)}
	}
	if later, slow := r.newsOf(found(2), 2), r.newsOf(found(1), 1); later == nil || slow != nil {
		t.Errorf("the parent was told %v, and then %v", later, slow)
	}
}

// surveyUntil returns how many parts the surveys up to a time tell of. The parent reads them only if it is to.
func (r *rig) surveyUntil(seconds float64, read bool) (parts int) {
	for now := r.world.Time.Sub(zero).Seconds(); now < seconds; now += 0.05 {
		r.until(now)
		r.world.Settle(machine{rig: r})
		surveys := r.surveys
		r.surveys = nil
		for _, m := range surveys {
			if parts += len(m.Parts); read {
				r.Aims(&wire.Aims{Read: m.Number})
			}
		}
	}
	return parts
}

func TestSurveysTellOnlyOfWhatHasChanged(t *testing.T) {
	r := newRig(t, twoKinds)
	r.ParentConnected()
	busy := r.submit("u", 12, 9000, 9000)
	for job, nodes := range []int32{16, 16, 1, 1, 1} {
		r.Watch(r.partOf(uint64(1000*(job+1)), "ann", nodes, time.Minute))
	}
	if told := r.surveyUntil(1, true); told != 5 || r.started[busy.ID] == 0 {
		t.Fatalf("at first the parent was told of %d parts", told)
	}
	r.Replan()
	if told := r.surveyUntil(2, true); told != 0 {
		t.Errorf("with no change it was told of %d", told)
	}
	r.Watch(r.partOf(6000, "ann", 1, time.Minute))
	if told := r.surveyUntil(3, true); told != 1 {
		t.Errorf("after one more came it was told of %d", told)
	}
}

func TestAParentThatDoesNotReadIsSentOneMessageOfEachDepth(t *testing.T) {
	r := newRig(t, twoKinds)
	r.ParentConnected()
	r.submit("u", 16, 9000, 9000)
	for job := range uint64(2000) {
		r.Watch(r.partOf(1000*(job+1), "ann", 1, time.Minute))
	}
	if told := r.surveyUntil(10, false); told > 2*newsSlice {
		t.Errorf("it was told of %d parts", told)
	}
	r.Aims(&wire.Aims{Read: r.surveyor.told.messages})
	if told := r.surveyUntil(20, true); told != 2000-2*newsSlice {
		t.Errorf("once it read them, it was told of %d more", told)
	}
}

// behindAFullCluster has 100 parts wait for a job that takes every node, and has aimed them all as distant. The first 32 are exact.
func behindAFullCluster(t *testing.T) *rig {
	r := newRig(t, twoKinds)
	r.surveyor.clusters = 500
	r.ParentConnected()
	r.submit("u", 16, 9000, 9000)
	aims := &wire.Aims{Number: 1}
	for job := uint64(1000); job <= 100_000; job += 1000 {
		r.Watch(r.partOf(job, "ann", 16, time.Hour))
		aims.Parts = append(aims.Parts, &wire.Aim{Job: job, Start: at(9100), Distant: job > 1000*leastExact})
	}
	r.surveyUntil(1, true)
	r.Aims(aims)
	r.surveyUntil(5, true)
	return r
}

func TestDistantPartsAreToldOfOnlyNowAndThenUnlessAPartnerIsNotDistant(t *testing.T) {
	r := behindAFullCluster(t)
	r.Aims(&wire.Aims{Number: 2, Parts: []*wire.Aim{{Job: 50_000, Start: at(9100)}}})
	r.Withdraw(1000)
	if told := r.surveyUntil(10, true); told < leastExact || told > leastExact+25 {
		t.Errorf("at once the parent was told of %d parts", told)
	}
	other := r.parts.byJob[51_000]
	before := other.survey
	if r.parts.byJob[50_000].survey <= before {
		t.Error("the part whose partner is not distant was skipped")
	}
	if r.surveyUntil(19, true); other.survey != before {
		t.Error("the others were looked at within seconds")
	}
	if r.surveyUntil(60, true); other.survey == before {
		t.Error("the others were never looked at")
	}
}
