package child

import (
	"slices"
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

func TestANewLeaderAnswersWhileItIsToldOfManyParts(t *testing.T) {
	t.Parallel()
	const waiting, job = 10_000, 1000
	r := rigOf(t, crowdedSite)
	watch := func(n int) *wire.Message {
		part := r.partOf(uint64(n+2)*job, "zed", 2000, time.Hour)
		return &wire.Message{Body: &wire.Message_ToChild{ToChild: &wire.ToChild{Body: &wire.ToChild_Watch{Watch: &wire.Watch{Part: part}}}}}
	}
	r.tell(watch(0).GetToChild())
	r.leadIn(r.host)
	for n := range waiting {
		r.Receive(parent, watch(n))
	}
	first := r.partOf(job, "ann", 1, time.Hour)
	first.Priority = 1
	heard := r.tell(&wire.ToChild{Body: &wire.ToChild_Ask{Ask: &wire.Ask{Id: 1, Part: first}}})
	if !slices.ContainsFunc(heard, func(m *wire.ToParent) bool { return m.GetQuote().GetEstimate() != 0 && !m.GetQuote().Turn }) {
		t.Errorf("it has no estimate, or offers a start before it knows the whole queue: %v", heard)
	}
	r.tell(&wire.ToChild{Body: &wire.ToChild_Watched{Watched: &wire.Watched{}}})
	r.until(0.2)
	tellsOfTurn := func(m *wire.ToParent) bool {
		return m.GetNudge().GetJob() == job || slices.ContainsFunc(m.GetSurvey().GetParts(), func(o *wire.Openings) bool { return o.Job == job && len(o.Edges) > 0 })
	}
	if !slices.ContainsFunc(r.heard, tellsOfTurn) {
		t.Error("the parent has not heard that its turn has come")
	}
}

func TestPartsKeepTheirPlacesForAsLongAsTheyAreBeingNamed(t *testing.T) {
	t.Parallel()
	r := rigOf(t, crowdedSite)
	watch := func(job uint64) {
		r.tell(&wire.ToChild{Body: &wire.ToChild_Watch{Watch: &wire.Watch{Part: r.partOf(job, "zed", 2000, time.Hour)}}})
	}
	watch(1000)
	watch(2000)
	r.Disconnected(parent)
	r.Connected(parent)
	for second := range 12 {
		watch(1000)
		r.until(float64(second + 1))
	}
	if r.planner.Part(2000) == nil {
		t.Error("a part has lost its place before the parent could name it")
	}
	r.tell(&wire.ToChild{Body: &wire.ToChild_Watched{Watched: &wire.Watched{}}})
	if r.until(12 + rewatchWithin.Seconds()); r.planner.Part(2000) != nil || r.planner.Part(1000) == nil {
		t.Error("it has not kept just the part that was named")
	}
}
