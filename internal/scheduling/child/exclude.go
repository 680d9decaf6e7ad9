package child

import (
	"tutti/api/tuttiv1"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/planner"
)

// The plan counts nodes, and knows nothing of those that a job excludes. Once they have cost it a start, the job is padded: it is planned
// as wider by as many of them as are free, so that any nodes which fit it by count have enough others. None of this is saved.

func (c *Child) excludedBy(j *job) string {
	if !c.fleet.ShunsAny(j.spec.User) || j.standIn != nil {
		return j.spec.Pieces[0].Exclude
	}
	task, _ := c.taskOf(j)
	return task.Exclude
}

// trim leaves in a start only nodes that the job wants and may have. If that is not what was planned, a new pass must come before any lower start.
func (c *Child) trim(j *job, s *planner.Start) (asPlanned bool) {
	list := c.excludedBy(j)
	if list == "" && j.Nodes == j.Asked() {
		return true
	}
	take, lacking := c.fleet.TakeBut(list, s.Take, j.Asked())
	s.Take = take
	if lacking == 0 && j.Nodes == j.Asked() {
		return true
	}
	c.after(&timers.Timer{}, 0, func() { c.pad(j) })
	c.after(&c.dispatcher.timer, dispatchPause, c.planner.Replan)
	return false
}

// pad brings a job's padding up to date, and reports whether that has made it another entry.
func (c *Child) pad(j *job) (replaced bool) {
	if c.jobs.get(j.ID) != j {
		return true
	}
	padding := c.fleet.InTheWay(j.spec.Pieces[0], c.excludedBy(j))
	if !j.queued() || j.standIn != nil || padding == j.Nodes-j.Asked() {
		return false
	}
	c.planner.Remove(&j.Entry)
	j = c.redescribe(j)
	j.Pad(padding)
	c.planner.Add(&j.Entry)
	c.planner.Replan()
	if padding > 0 {
		c.keepPadding(j)
	}
	return true
}

func (c *Child) keepPadding(j *job) {
	c.after(&timers.Timer{}, planner.PaddingLasts, func() {
		if !c.pad(j) {
			c.keepPadding(j)
		}
	})
}

func (c plannerHost) InTheWay(piece *tuttiv1.Piece) int32 {
	return c.fleet.InTheWay(piece, piece.Exclude)
}

// trimHold is trim for a singleton's hold. It returns nil if too few nodes are left.
func (b *book) trimHold(h *hold, takes [][]int32) [][]int32 {
	piece := h.Row.Part.Pieces[0]
	if takes == nil || piece.Exclude == "" {
		return takes
	}
	if take, lacking := b.fleet.TakeBut(piece.Exclude, takes[0], piece.Nodes); lacking == 0 {
		return [][]int32{take}
	}
	return nil
}
