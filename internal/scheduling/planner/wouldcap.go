package planner

import "tutti/internal/scheduling/jobspec"

// WouldBeCapped is WhyCapped for an entry that is only planned. It does not guess at a later begin time.
func (p *Planner) WouldBeCapped(e *Entry) string {
	now := int64(p.env.Now())
	for _, q := range p.quotas.of(e.Owner) {
		left := q.Nodes - q.busy - int(e.Nodes)
		for _, s := range q.line {
			if left < 0 || s.compare(&seat{Entry: e, priority: e.Priority, since: now + 1}) > 0 {
				break
			} else if s.Queued() && (s.part == nil || !s.part.isAlternative()) {
				left -= s.nodes
			}
		}
		if left < 0 && e.NotBefore <= now {
			return jobspec.WhyCapped(q.Cap)
		}
	}
	return ""
}
