package child

import "tutti/internal/scheduling/plan"

// layers are the timelines that plans start from. Each is the one before with
// more laid down, and is kept up to date so that no pass has to lay it again.
type layers struct {
	// running has the runs and the maintenance windows.
	running *plan.Timeline
	// base also has the holds. It is what is really taken.
	base *plan.Timeline
	// padded also has the holds' spare nodes. No hold is refused for their sake.
	padded *plan.Timeline
}

func newLayers(capacity []int32, lots plan.Lots) layers {
	layer := func() *plan.Timeline { return plan.NewDividedTimeline(capacity, lots) }
	return layers{layer(), layer(), layer()}
}

func (l layers) everyLayer() [3]*plan.Timeline {
	return [...]*plan.Timeline{l.running, l.base, l.padded}
}

// setSpans replaces what a hold takes.
func (l layers) setSpans(h *hold, spans []span) {
	swap(l.base, h.spans, spans)
	swap(l.padded, h.spans, spans)
	h.spans = spans
}

// setSpare replaces what a hold keeps idle.
func (l layers) setSpare(h *hold, spare []span) {
	swap(l.padded, h.spare, spare)
	h.spare = spare
}

func swap(t *plan.Timeline, old, fresh []span) {
	for _, s := range old {
		s.release(t)
	}
	for _, s := range fresh {
		s.reserve(t)
	}
}

// beginPlan resets line to what every plan leaves free: padded, and the starts
// that were just quoted. It appends those starts to pins.
func (c *Child) beginPlan(line *plan.Pass, now int64, pins []span) []span {
	for _, pt := range c.pinned {
		pins = append(pins, pt.pin...)
	}
	line.Reset(c.padded, now)
	swap(&line.Timeline, nil, pins)
	return pins
}
