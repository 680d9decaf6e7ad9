package parent

import (
	"fmt"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// openGate saves the attempt's one go. Later leaders repeat it word for word.
func (r *runner) openGate(w *workflow) {
	w.row.Stage, w.row.Signals = rows.ParentProgress_STAGE_GO, &wire.Signals{}
	w.row.Rendezvous = fmt.Sprintf("%016x%016x", r.env.Random(), r.env.Random())
	for _, run := range w.runs() {
		w.row.Leads, w.row.Ports = append(w.row.Leads, run.GetLead()), append(w.row.Ports, run.GetPort())
	}
	w.row.Retries = w.spec.Book && !w.spec.NoRequeue
	w.rankAsAccepted()
	r.nameGroups(w)
	r.save(w)
	r.sendGo(w)
}

// sendGo gives go to each child that is waiting for it. One child being out of
// reach holds back no other, because it may have had its go already.
func (r *runner) sendGo(w *workflow) {
	for _, pt := range w.parts {
		if !w.takesGo(pt) || pt.sent != noOrder || !r.linkInStep(w, pt.link) {
			continue
		}
		pt.sent = orderedGo
		r.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Go{Go: &wire.Go{
			Job:      w.id,
			Attempt:  w.row.Attempt,
			Revision: w.row.Revision,
			Key:      r.keyFor(w, pt.link),
			Meeting:  &wire.Meeting{Leads: w.row.Leads, Rendezvous: w.row.Rendezvous, Ports: w.row.Ports, Groups: w.row.Groups, Sites: w.sites()},
		}}})
	}
}
