package parent

import (
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// CounterKey names the row that numbers workflows.
const CounterKey = core.Key(counterTable)

// Restore returns what a row of a backup becomes, and whether it is kept.
func Restore(key core.Key, value []byte, r lobby.Restoration) (_ []byte, keep bool, err error) {
	switch {
	case key == CounterKey:
		counter := &rows.ParentCounter{}
		if err := proto.Unmarshal(value, counter); err != nil {
			return nil, false, err
		}
		counter.Restored, counter.Last = counter.Last, counter.Last+r.Skip
		value, err = proto.Marshal(counter)
	case key.Table() == progressTable:
		row := &rows.ParentProgress{}
		if err := proto.Unmarshal(value, row); err != nil {
			return nil, false, err
		}
		restoreProgress(row, r)
		value, err = proto.Marshal(row)
	case lobby.Owns(key):
		return lobby.Restore(key, value)
	}
	return value, true, err
}

// restoreProgress holds a workflow. One that had not had go loses any promise, and may have run since, so an attempt is counted for that.
func restoreProgress(row *rows.ParentProgress, r lobby.Restoration) {
	if row.Stage >= rows.ParentProgress_STAGE_GO {
		row.Ticket = r.Ticket(row.Job, row.Ticket, row.Attempt)
		return
	}
	row.Ticket, row.Attempt, row.Accepted = r.Ticket(row.Job, row.Ticket, 0), row.Attempt+1, row.Accepted || row.Acknowledged != 0
	row.Stage, row.State = rows.ParentProgress_STAGE_OPEN, tuttiv1.State_STATE_WAITING
	row.Revision, row.Acknowledged, row.Start, row.ShownStart, row.Fallback = 0, 0, 0, 0, nil
}

// Sizes has the pieces of a backup's unfinished workflows, less their scripts.
type Sizes map[uint64][]*tuttiv1.Piece

// Charge is given the parent's rows in order, from a backup whose clusters' copies cannot say what a running
// workflow had used. It returns each, with that charged from the workflow's start until the backup was taken.
func (s Sizes) Charge(key core.Key, value []byte, taken core.Time) ([]byte, error) {
	if key.Table() == submissionTable {
		row := &rows.ParentSubmission{}
		err := proto.Unmarshal(value, row)
		for _, piece := range row.Spec.GetPieces() {
			s[row.Job] = append(s[row.Job], &tuttiv1.Piece{Nodes: piece.Nodes})
		}
		return value, err
	}
	job, over, err := Underway(key, value)
	if err != nil || job == 0 || over {
		return value, err
	}
	row := &rows.ParentProgress{}
	if err := proto.Unmarshal(value, row); err != nil {
		return nil, err
	}
	row.PieceSeconds = append(row.PieceSeconds, make([]float64, len(s[job])-len(row.PieceSeconds))...)
	ran := max(0, taken.Sub(core.Time(row.ShownStart)).Seconds())
	for i, piece := range s[job] {
		if row.Chosen != nil {
			piece = row.Chosen[i]
			row.Earlier = noteEarlier(row.Earlier, i, piece.Cluster, ran*float64(piece.Nodes))
		}
		row.PieceSeconds[i] += ran * float64(piece.Nodes)
		row.NodeSeconds += ran * float64(piece.Nodes)
	}
	return proto.Marshal(row)
}

// SkipNumbers implements core.NumberSkipper.
func (p *Parent) SkipNumbers() {
	p.counter.Last = max(p.counter.Last, jobspec.NumberAt(p.env.Now()))
	p.env.Put(core.NumberKey(counterTable), &p.counter)
}

// Underway returns the workflow of a row that shows it to have begun, or 0. It is over if it has
// finished, and only its nodes have yet to say what it used.
func Underway(key core.Key, value []byte) (job uint64, over bool, err error) {
	switch key.Table() {
	case dyingTable:
		return key.Number(), true, nil
	case progressTable:
		row := &rows.ParentProgress{}
		err = proto.Unmarshal(value, row)
		if row.Stage >= rows.ParentProgress_STAGE_GO && row.State == tuttiv1.State_STATE_RUNNING {
			return row.Job, false, err
		}
	}
	return 0, false, err
}

// WaitsOf reads a row of a backup.
func WaitsOf(key core.Key, value []byte) (lobby.Waits, error) {
	switch key.Table() {
	case submissionTable:
		row := &rows.ParentSubmission{}
		err := proto.Unmarshal(value, row)
		return lobby.Waits{Job: row.Job, Asked: row.Spec.GetAfter()}, err
	case progressTable:
		row := &rows.ParentProgress{}
		err := proto.Unmarshal(value, row)
		return lobby.Waits{Job: row.Job, Unfinished: true, Unmet: row.Ticket.GetAfter()}, err
	case finishedTable:
		job := &tuttiv1.Job{}
		err := proto.Unmarshal(value, job)
		return lobby.Waits{Job: key.Number(), Asked: job.Spec.GetAfter(), Ran: job.Summary.GetStart() != 0}, err
	}
	return lobby.WaitsOf(key, value)
}
