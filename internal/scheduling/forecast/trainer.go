package forecast

import "math"

// A lesson is a stretch of one job's wait, as misses, and whether the job started at its end.
type lesson struct {
	inputs      inputs
	from, until float64
	started     bool
}

// The trainer's settings. journal/forecasts.md has what each is worth.
const (
	batchSize = 16
	stepSize  = 0.003
	// Steps are shorter until there are fullStepAt samples.
	fullStepAt = 100
	// caution draws every hazard toward its first value, so that bands and jobs of which little
	// has been seen keep sensible ones.
	caution = 0.007
	// smoothing is the weight of the last step in the model that is used.
	smoothing = 0.025
	// steepest bounds the pull of one lesson on one band.
	steepest = 4
)

// A trainer climbs the likelihood of lessons by RMSProp. Its model is a running mean of the
// weights that it passes through, which is steadier than any of them.
type trainer struct {
	weights, mean weights
	// slope is the gradient of the present batch. power is the running mean of its square, and
	// coverage the weight that this mean has gathered so far.
	slope, power weights
	coverage     float32
}

func newTrainer(from *Model) *trainer { return &trainer{weights: from.weights, mean: from.weights} }

// teach gives lessons that were drawn from so many samples, and returns the new model.
func (t *trainer) teach(lessons []lesson, samples int) *Model {
	for ; len(lessons) >= batchSize; lessons = lessons[batchSize:] {
		t.slope = weights{}
		for i := range batchSize {
			t.weigh(&lessons[i])
		}
		t.step(stepSize * min(1, float32(samples)/fullStepAt))
	}
	return &Model{t.mean}
}

// weigh adds a lesson's gradient to the slope. In each band, that is the starts which the model
// expected over the time spent there, less those which came.
func (t *trainer) weigh(l *lesson) {
	h := t.weights.hidden(&l.inputs)
	var blame hidden
	for band := range bandCount {
		low, high := edges[band], edges[band+1]
		shift := t.weights.shift(&h, band)
		var excess float64
		if spent := min(l.until, high) - max(l.from, low); spent > 0 {
			excess = hazard(band, shift) * spent / (high - low)
		}
		if l.started && low < l.until && l.until <= high {
			excess--
		}
		pull := float32(min(excess, steepest)+caution*shift) / batchSize
		row, slope := t.weights.bandRow(band), t.slope.bandRow(band)
		for unit, x := range &h {
			slope[unit] += pull * x
			blame[unit] += pull * row[unit]
		}
		slope[hiddenCount] += pull
	}
	for unit, pull := range &blame {
		if h[unit] > 0 {
			slope := t.slope.hiddenRow(unit)
			for i, x := range &l.inputs {
				slope[i] += pull * x
			}
			slope[inputCount] += pull
		}
	}
}

func (t *trainer) step(size float32) {
	const forgetting, floor = 0.001, 0.001
	t.coverage += forgetting * (1 - t.coverage)
	for i, slope := range &t.slope {
		// The last term keeps an idle weight's power from becoming a denormal number, which is slow.
		t.power[i] += forgetting * (slope*slope - t.power[i] + 1e-20)
		t.weights[i] -= size * slope / (float32(math.Sqrt(float64(t.power[i]/t.coverage))) + floor)
		t.mean[i] += smoothing * (t.weights[i] - t.mean[i])
	}
}
