package parent

import (
	"time"

	"tutti/internal/contract/core"
)

// Alone, a small piece starts in the first gap that comes up. Together, the pieces need gaps at
// one moment, and while they wait for a joint start later arrivals keep pushing it back. So a
// narrow workflow on many clusters is promised its joint start from further off. A wide one is
// not: its holds would idle nodes when the jobs before them end early.
const (
	// With fewer than reachFrom parts, waits are already near those of ordinary jobs. Reach would
	// cut them by a tenth more, but can cost over a point of utilisation: see journal/many-parts.md.
	reachFrom = 4
	// reachPerPart is in horizons, for each part but one.
	reachPerPart = 12
	// A part is narrow if it needs at most 1/narrowDivisor of its cluster.
	narrowDivisor = 32
	// reachPause is the least time between two rounds that are begun for this reason.
	reachPause = 30 * time.Second
)

// reachOf returns how far ahead w may be promised a start, if its joint start is within that, or zero.
func (p *Parent) reachOf(w *workflow) time.Duration {
	if len(w.parts) < reachFrom {
		return 0
	}
	reach, start := time.Duration(reachPerPart*(len(w.parts)-1))*p.site.Policy.Horizon, w.parts[0].aim.start
	narrow := w.every(func(pt *part) bool { return int(pt.nodes())*narrowDivisor <= pt.link.cluster.Size() })
	// A start that cannot move would keep the lateness of an estimate by limits.
	if !narrow || w.decided() || w.spec.FixedStart || start == 0 || start > p.env.Now().Add(reach) ||
		core.TimeOf(w.spec.Begin) > p.env.Now().Add(p.site.Policy.Horizon) {
		return 0
	}
	return reach
}

func (p *Parent) askIfInReach(w *workflow) {
	if now := p.env.Now(); w.phase == idle && now >= w.nextReach && p.reachOf(w) > 0 {
		w.nextReach = now.Add(reachPause)
		w.hasten()
		p.wake(w)
	}
}
