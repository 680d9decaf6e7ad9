package bridge

import (
	"os"
	"strconv"
	"sync"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

var knobs sync.Map

func factor(name string, value float64) float64 {
	if v, ok := knobs.Load(name); ok {
		return v.(float64)
	}
	if f, err := strconv.ParseFloat(os.Getenv("X_"+name), 64); err == nil {
		value = f
	}
	knobs.Store(name, value)
	return value
}

func knob(name string, d time.Duration) time.Duration {
	return core.DurationOf(factor(name, d.Seconds()))
}

// experimentQueues is the mix. A part queues for X_MIX seconds, or while its pilots are at their gates, and a late one then reserves.
func experimentQueues(s *shared, spec *wire.Part) bool {
	if h := s.findQueued(spec.Job, 0); h != nil && h.atGate() {
		return true
	}
	return s.env.Now() < core.Time(spec.Submitted).Add(knob("MIX", 0))
}
