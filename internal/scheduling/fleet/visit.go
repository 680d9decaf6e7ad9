package fleet

import "tutti/internal/contract/wire"

// Visit asks an agent to meet a visitor, if it is in touch.
func (f *Fleet) Visit(visit *wire.Visit) {
	if visit.Agent >= 1 && int(visit.Agent) <= len(f.agents) {
		f.send(&f.agents[visit.Agent-1], &wire.ToAgent{Body: &wire.ToAgent_Visit{Visit: visit}})
	}
}
