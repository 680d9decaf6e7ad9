package forecast

import "math"

// blur is added to a wait and to its guess before they are compared, so that waits of a few
// seconds are all much alike.
const blur = 30

// longestWait keeps times from overflowing. It is a century, in seconds.
const longestWait = 100 * 365 * 24 * 3600

// A wait's miss is the logarithm of its ratio to the guess. The edges divide misses into bands,
// which are narrow near zero so that a guess that is often exact stays so.
var edges = [...]float64{
	-9, -7, -5.5, -4.25, -3.25, -2.4, -1.7, -1.1, -0.65, -0.3, -0.1, -0.02,
	0.02, 0.1, 0.3, 0.65, 1.1, 1.7, 2.4, 3.25, 4.25, 5.5, 7.5, 12,
}

const bandCount = len(edges) - 1

func missOf(wait, guess float64) float64 { return math.Log((wait + blur) / (guess + blur)) }

// firstHazards is each band's hazard before anything is learned. It puts the median at the
// guess, and nine waits in ten within about four times that.
var firstHazards = func() (hazards [bandCount]float64) {
	waiting := func(miss float64) float64 { return 0.9/(1+math.Exp(2*miss)) + 0.1/(1+math.Exp(miss/2)) }
	for band := range hazards {
		hazards[band] = math.Log(waiting(edges[band]) / waiting(edges[band+1]))
	}
	return hazards
}()

// The model is a network with one hidden layer. Each unit's weights are followed by its bias.
const (
	hiddenCount = 24
	hiddenRow   = inputCount + 1
	bandRow     = hiddenCount + 1
	firstBand   = hiddenCount * hiddenRow
	weightCount = firstBand + bandCount*bandRow
)

type (
	weights [weightCount]float32
	hidden  [hiddenCount]float32
)

// A Model gives each band's hazard: the rate at which jobs that still wait there start. Hazards,
// unlike waits, can be learned from jobs that have not started, and on a full cluster many never
// do. Any goroutine may use it.
type Model struct{ weights weights }

// untrained returns a model that gives firstHazards for every job.
func untrained() *Model {
	m, d := &Model{}, newDice()
	for i := range firstBand {
		m.weights[i] = float32((2*d.fraction() - 1) * math.Sqrt(3.0/inputCount))
	}
	return m
}

func (w *weights) hiddenRow(unit int) *[hiddenRow]float32 {
	return (*[hiddenRow]float32)(w[unit*hiddenRow:])
}

func (w *weights) bandRow(band int) *[bandRow]float32 {
	return (*[bandRow]float32)(w[firstBand+band*bandRow:])
}

func (w *weights) hidden(in *inputs) (h hidden) {
	for unit := range h {
		row := w.hiddenRow(unit)
		sum := row[inputCount]
		for i, x := range in {
			sum += row[i] * x
		}
		h[unit] = max(0, sum)
	}
	return h
}

// shift is the logarithm of the factor by which a band's hazard differs from its first.
func (w *weights) shift(h *hidden, band int) float64 {
	row := w.bandRow(band)
	sum := row[hiddenCount]
	for unit, x := range h {
		sum += row[unit] * x
	}
	return float64(sum)
}

func hazard(band int, shift float64) float64 { return firstHazards[band] * math.Exp(min(shift, 12)) }

// A workflow takes the latest of its parts' times, though each part has learned from whole
// workflows' waits. So a part's bound is its 84th percentile, which makes the workflow's its 90th.
var partLatest = -math.Log(1 - 0.84)

// Waits returns the seconds within which half of such jobs start, and nine in ten. They count
// from now, and so include the lead time.
func (m *Model) Waits(s *Situation) (likely, latest float64) {
	in, guess := s.inputs(), s.guess()
	h := m.weights.hidden(&in)
	band, passed, here := 0, 0.0, hazard(0, m.weights.shift(&h, 0))
	// The fraction that still waits is the exponential of minus the hazards so far.
	reach := func(total float64) float64 {
		for ; passed+here < total && band+1 < bandCount; here = hazard(band, m.weights.shift(&h, band)) {
			band, passed = band+1, passed+here
		}
		miss := edges[band] + (edges[band+1]-edges[band])*min(1, (total-passed)/here)
		return min(s.LeadTime+max(0, (guess+blur)*math.Exp(miss)-blur), longestWait)
	}
	if s.Part {
		return reach(math.Ln2), reach(partLatest)
	}
	return reach(math.Ln2), reach(math.Ln10)
}
