package parent

import "tutti/internal/contract/wire"

func (p served) Retime(group int, job uint64) {
	l, jobs := p.link(group), []uint64{job}
	if job == 0 {
		jobs = p.activeOn(l)
	}
	for _, id := range jobs {
		if w, _ := p.find(l, id); w != nil && w.committed() {
			retime := &wire.Retime{Job: id, Attempt: w.row.Attempt, Revision: w.row.Revision, Start: w.row.Start}
			p.send(l, &wire.ToChild{Body: &wire.ToChild_Retime{Retime: retime}})
		}
	}
}
