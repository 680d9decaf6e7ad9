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

// Restore returns what a row of a backup becomes, and whether it is kept. The next
// skip workflow numbers are passed over.
//
// A workflow that had not had go may have run since, so an attempt is counted for that.
func Restore(key core.Key, value []byte, skip uint64) (_ []byte, keep bool, err error) {
	switch {
	case key == CounterKey:
		counter := &rows.ParentCounter{}
		if err := proto.Unmarshal(value, counter); err != nil {
			return nil, false, err
		}
		counter.Restored, counter.Last = counter.Last, counter.Last+skip
		value, err = proto.Marshal(counter)
	case key.Table() == progressTable:
		row := &rows.ParentProgress{}
		if err := proto.Unmarshal(value, row); err != nil {
			return nil, false, err
		}
		if row.Stage < rows.ParentProgress_STAGE_GO {
			row.Attempt++
		}
		value, err = proto.Marshal(row)
	}
	return value, true, err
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
