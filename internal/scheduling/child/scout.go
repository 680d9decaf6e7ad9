package child

import (
	"slices"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/planner"
)

// A job has the longest lead of all the classes that suit it, and a class's is long until its prologs have been timed. One that
// is seldom used would so keep most jobs at the prolog's limit. So an idle node of such a class is prepared beside a job, only to be timed.

// fewestTimed is how many times bring a lead within a tenth of where it will settle.
const fewestTimed = 12

// longestScouted is the longest limit of a job beside which a node is timed, if that must then wait for the job's end.
const longestScouted = 15 * time.Minute

// scout follows the beginning of a preparation. It takes no node while anything waits, so it delays nothing.
func (r *preparer) scout(beside *preparation, task *wire.Task) {
	now := r.env.Now()
	if r.scouts == nil {
		r.scouts = map[int32]uint64{}
	}
	for _, class := range r.cluster.Matching(beside.piece) {
		kind := r.times.kind(int(class))
		if kind.Prolog == nil || kind.Trusted && kind.Prolog.Count >= fewestTimed || beside.home[class] ||
			r.open[r.scouts[class]] != nil || r.planner.Tree.Len() > len(r.planner.Placed()) {
			continue
		}
		idle, until := slices.Clone(r.fleet.Free()), now.Add(time.Duration(kind.Lead+kind.Tail))
		if kind.Epilog != nil && !r.cluster.NodeEpilog {
			if until = max(until, beside.until); task.Limit > int64(longestScouted) {
				continue
			}
		}
		for lot := range idle {
			if r.calendar.marks[lot].class != int(class) {
				idle[lot] = 0
			}
		}
		take := r.planner.TakeBeside(beside.piece, 1, idle, beside.home, int64(until), int64(until))
		if planner.Total(take) == 0 {
			continue
		}
		p := &preparation{id: r.env.Random(), run: beside.run, piece: beside.piece, owner: beside.owner, start: until, until: until}
		p.run.Piece, r.scouts[class] = -1-class, p.id
		p.reviewed = func() {
			if p.census.Pending == 0 {
				r.end(p)
			}
		}
		r.begin(p, task, take)
	}
}
