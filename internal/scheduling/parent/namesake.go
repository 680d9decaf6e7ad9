package parent

import "tutti/internal/scheduling/lobby"

var _ lobby.Registrar = host{}

// Namesake implements lobby.Registrar.
func (p host) Namesake(user, name string, below uint64) (last uint64) {
	for id, w := range p.byUser[user] { //nolint:gocritic // only the highest is kept
		if last < id && id < below && w.spec.Name == name && w.row.Ticket.GetArray() == 0 {
			last = id
		}
	}
	for id, d := range p.running.dying { //nolint:gocritic // only the highest is kept
		if last < id && id < below && d.User == user && d.Ticket.GetArray() == 0 && p.finished(id).GetSummary().GetName() == name {
			last = id
		}
	}
	return last
}
