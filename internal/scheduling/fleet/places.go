package fleet

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A run whose shares change tells its owner, its own script and, through the parent, its partners'.

// eventsKept is how many of its latest events a run's status has.
const eventsKept = 16

// member reports whether the share's nodes are among those that the run is said to have.
func (s *share) member() bool {
	return s.row.Leave != leftLost && (!s.waits() || s.row.Recruit.Replaces == nil)
}

// tellOf adds an event to the run's changes, and returns those for the caller to add to.
func (f *Fleet) tellOf(r *Run, at core.Time, text string) *wire.Changes {
	status := f.revise(r)
	if status.Changes == nil {
		// Its span no longer shows its charge, and what its script was told is meant to go out of date.
		status.Changes, status.Partial, status.Told = &wire.Changes{FirstNodes: status.Nodes}, true, 0
		r.row.Spare = lossesOutlived(len(f.nodesIn(r)))
	}
	changes := status.Changes
	changes.Count++
	changes.Latest = append(changes.Latest[max(0, len(changes.Latest)+1-eventsKept):], &tuttiv1.Event{At: at.Seconds(), Text: text})
	return changes
}

// lossesOutlived bounds the nodes that a run of some size may lose in one attempt.
func lossesOutlived(nodes int) int32 { return int32(2*nodes + 3) }

func (f *Fleet) announceSoon(r *Run) {
	r.stale = true
	f.reviewSoon(r)
}

// announce brings a changed run's status up to date with its shares, and tells its script.
func (f *Fleet) announce(r *Run) {
	if !r.stale || r.over() {
		return
	}
	r.stale = false
	f.keepNumbers(r)
	was := r.Status
	if slices.ContainsFunc(r.shares, (*share).member) {
		f.name(r, f.revise(r))
	}
	f.noteAwaited(r)
	if is := r.Status; is.Nodes != was.Nodes || is.Lead != was.Lead {
		is.Changes.Version = was.Changes.Version + 1
	}
	f.sendRoster(r)
	f.sendPlaces(r)
}

func (f *Fleet) noteAwaited(r *Run) {
	changes, awaits := f.revise(r).Changes, f.awaits(r)
	if r.row.RestartBy != 0 { // A piece that still waits must not begin before the next script is ready.
		r.Status.Ready, r.Status.LastWords = false, ""
	}
	if awaits != changes.Awaits {
		changes.Awaits, changes.Version = awaits, changes.Version+1
	}
	if awaits == "" {
		changes.FeltUntil = min(changes.FeltUntil, int64(f.env.Now().Add(feltFor)))
	}
}

// awaits says what keeps the run from being whole, if anything does.
func (f *Fleet) awaits(r *Run) string {
	var lost []int32
	for _, v := range r.row.Vacancies {
		lost = append(lost, v.Node)
	}
	switch {
	case lost != nil && slices.Min(lost) < 0:
		return "the replacement of " + f.lostName(-1)
	case lost != nil:
		return "the replacement of " + f.shortList(f.inOrder(lost))
	case r.row.RestartBy != 0:
		return "its script to start again"
	}
	return ""
}

// Places takes the parent's word of where a run's partners are.
func (f *Fleet) Places(id RunID, places []*wire.Place) {
	r := f.runs[id]
	if r == nil || r.script == nil || r.over() {
		return
	}
	if merged := jobspec.MergePlaces(r.row.Places, places...); jobspec.RevisionOf(merged) > jobspec.RevisionOf(r.row.Places) {
		r.row.Places = merged
		f.save(r)
		f.sendPlaces(r)
	}
}

func (r *Run) places() []*wire.Place {
	return jobspec.MergePlaces(r.row.Places, jobspec.PlaceOf(r.Status))
}

func (f *Fleet) sendPlaces(r *Run) {
	if lead := r.lead; r.script != nil && lead != nil && lead.mayStart() && (r.changed() || r.row.Places != nil) {
		f.send(lead.agent, &wire.ToAgent{Body: &wire.ToAgent_Roster{Roster: &wire.Roster{Share: lead.row.Id, Places: r.places()}}})
	}
}

// meeting returns the run's with the present leads and ports, for a script that starts again.
func (r *Run) meeting() *wire.Meeting { return jobspec.MeetingAt(r.row.Meeting, r.places()) }

// lostName allows for the runs of formats 6 and 7 that a restore had found short of nodes, without knowing of which.
func (f *Fleet) lostName(node int32) string {
	if node < 0 {
		return "a lost node"
	}
	return f.cluster.Nodes[node].Name
}
