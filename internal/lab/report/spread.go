package report

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
)

// Seconds is a duration. It is infinite for a request that got no answer, and
// JSON then shows null.
type Seconds float64

var never = math.Inf(1)

// MarshalJSON writes seconds to the microsecond.
func (s Seconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(s), 0) {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(s)*1e6) / 1e6)
}

func (s Seconds) String() string {
	switch size := math.Abs(float64(s)); {
	case size == never:
		return "never"
	case size == 0:
		return "0"
	case size < 1:
		return fmt.Sprintf("%.1f ms", float64(s)*1000)
	case size < 10:
		return fmt.Sprintf("%.2f s", float64(s))
	case size < 120:
		return fmt.Sprintf("%.0f s", float64(s))
	case size < 7200:
		return fmt.Sprintf("%.1f min", float64(s)/60)
	}
	return fmt.Sprintf("%.2f h", float64(s)/3600)
}

// A Spread sums up some durations. Percentiles are by nearest rank.
type Spread struct {
	Count int `json:"count"`
	// Failed counts the infinite ones.
	Failed int     `json:"failed,omitempty"`
	Mean   Seconds `json:"mean"`
	P50    Seconds `json:"p50"`
	P95    Seconds `json:"p95"`
	P99    Seconds `json:"p99"`
	Max    Seconds `json:"max"`
}

// spreadOf sorts values.
func spreadOf(values []float64) Spread {
	s := Spread{Count: len(values)}
	if s.Count == 0 {
		return s
	}
	slices.Sort(values)
	for _, v := range values {
		s.Mean += Seconds(v / float64(s.Count))
		if v == never {
			s.Failed++
		}
	}
	percentile := func(p int) Seconds { return Seconds(values[(s.Count*p+99)/100-1]) }
	s.P50, s.P95, s.P99, s.Max = percentile(50), percentile(95), percentile(99), percentile(100)
	return s
}

// share returns part over whole, or 0 if there is no whole.
func share[T int | float64 | Seconds](part, whole T) float64 {
	if whole == 0 {
		return 0
	}
	return float64(part) / float64(whole)
}
