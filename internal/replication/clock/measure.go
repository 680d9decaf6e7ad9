package clock

import "tutti/internal/contract/core"

// Measure implements core.Measurer.
func (c *Clock) Measure(gauge core.Gauge) {
	if !c.Ready() {
		return
	}
	now := c.World.Mono()
	own := c.offset.at(now)
	gauge("wall_clock_offset_seconds", (c.World.Wall().Sub(now) - own).Seconds())
	if !c.leading() {
		return
	}
	for group := range c.sources {
		if r := c.leaderOf(group, now); r != nil && group != c.Addr.Group {
			gauge("site_clock_offset_seconds", (r.site - own).Seconds(), c.Site.GroupName(group))
		}
	}
	wrong := 0
	for _, e := range c.wrongAgents { //nolint:gocritic // a count
		if now.Sub(e.at) <= readingLife {
			wrong++
		}
	}
	gauge("agents_with_wrong_clocks", float64(wrong))
}
