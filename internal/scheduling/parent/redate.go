package parent

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// redate follows a guess at boot that was too late, and has been put right. The waiting workflows that came meanwhile
// become the latest so far, and their ids keep them in order. A child replaces a part that comes with another submit time.
func (p *Parent) redate() {
	now := p.env.Now()
	if p.lastSubmitted <= now.Add(2*core.MaxClockError) || p.env.Guessing() {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(p.live)) {
		if w := p.live[id]; w.submitted > now && !w.decided() {
			p.redateWorkflow(w, now)
		}
	}
}

func (p *Parent) redateWorkflow(w *workflow, now core.Time) {
	w.submitted = now
	p.env.Put(core.NumberKey(submissionTable, w.id), &rows.ParentSubmission{Job: w.id, Spec: w.asked, Submitted: int64(now), HasSlack: w.hasSlack})
	for _, pt := range w.ways() {
		pt.wire = proto.CloneOf(pt.wire)
		pt.wire.Submitted = int64(now)
	}
	for _, event := range w.row.History {
		event.At = min(event.At, now.Seconds())
	}
	p.lobby.Redate(w.row.Ticket.GetArray(), now)
	p.save(w) // A follower drops the progress with the old submission.
	p.show(w, core.Time(w.row.ShownStart), w.row.Reason)
}
