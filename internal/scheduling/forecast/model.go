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

const (
	bandCount = len(edges) - 1
	// exactBand is the one around zero.
	exactBand = 11
)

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

const (
	// A workflow takes the latest of its parts' times, though each part has learned from whole
	// workflows' waits. So a part's bound is its 80th percentile, which makes the workflow's about its 90th.
	jobBound, partBound = 0.9, 0.8
	// The members of an ensemble start early or late together, so hundreds of samples tell of one event, and
	// teach too narrow a spread. Their bound is at least ensembleSpread times the wait for each other beyond the likely one.
	ensembleSpread = 4
)

// Waits returns the seconds within which half of such jobs start, and nine in ten. They count
// from now, and so include the lead time.
func (m *Model) Waits(s *Situation) (likely, latest float64) {
	spread := m.spreadOf(s)
	if s.Rehearsed == NotRehearsed {
		likely = spread.quantile(0.5)
	} else {
		likely = spread.trustingTheGuess()
	}
	if s.Part {
		latest = max(spread.quantile(partBound), likely*(1+ensembleSpread*s.alikeFraction()))
	} else {
		latest = spread.quantile(jobBound)
	}
	return min(s.LeadTime+likely, longestWait), min(s.LeadTime+latest, longestWait)
}

// A spread is how one job's wait may lie around its guess. The part of such jobs that still
// waits at each edge is the exponential of minus the hazards that have been passed.
type spread struct {
	guess  float64
	passed [len(edges)]float64
}

func (m *Model) spreadOf(s *Situation) spread {
	in, sp := s.inputs(), spread{guess: s.guess()}
	h := m.weights.hidden(&in)
	for band := range bandCount {
		sp.passed[band+1] = sp.passed[band] + hazard(band, m.weights.shift(&h, band))
	}
	return sp
}

// quantile returns the wait within which a part of such jobs start.
func (sp *spread) quantile(part float64) float64 {
	total, band := -math.Log(1-part), 0
	for band+1 < bandCount && sp.passed[band+1] < total {
		band++
	}
	miss := edges[band] + (edges[band+1]-edges[band])*min(1, (total-sp.passed[band])/(sp.passed[band+1]-sp.passed[band]))
	return max(0, (sp.guess+blur)*math.Exp(miss)-blur)
}

// trustingTheGuess is the median for a guess that is often exact, which the model's own would blur. The
// guess stands if it lies between the quartiles. Outside them it counts for less, and in the outer 15% for nothing.
func (sp *spread) trustingTheGuess() float64 {
	off := 0.5 - math.Exp(-(sp.passed[exactBand]+sp.passed[exactBand+1])/2)
	if math.Abs(off) <= 0.25 {
		return sp.guess
	}
	return sp.quantile(0.5 + math.Copysign(max(0, 2.5*(0.35-math.Abs(off))), off))
}
