package parent

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/hosting"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/scheduling/partners"
)

// CounterKey names the row that numbers workflows.
const CounterKey = core.Key(counterTable)

// A Restorer is given the parent's rows of a backup, in order.
type Restorer struct {
	// ChargedUntil is when the backup was taken, if its clusters' copies cannot say what running workflows had used.
	ChargedUntil core.Time
	// Taken is the time of the backup, and Now that of the restore.
	Taken, Now core.Time
	// Site, if it is set, says which pieces take slices.
	Site *site.Site
	// specs has what it needs of the unfinished workflows'.
	specs map[uint64]*tuttiv1.JobSpec
	// unseen has those that may be running where no search can find them.
	unseen map[uint64]bool
	// abroad has the groups of partners' clusters.
	abroad []int32
}

// NewRestorer returns one that has seen no row.
func NewRestorer() *Restorer {
	return &Restorer{specs: map[uint64]*tuttiv1.JobSpec{}, unseen: map[uint64]bool{}}
}

// Restore returns what a row becomes, and whether it is kept.
func (p *Restorer) Restore(key core.Key, value []byte, r lobby.Restoration) (_ []byte, keep bool, err error) {
	switch {
	case key == CounterKey:
		counter := &rows.ParentCounter{}
		if err := proto.Unmarshal(value, counter); err != nil {
			return nil, false, err
		}
		restoreCounter(counter, r.Alone)
		counter.Last, counter.BackedUp = counter.Last+r.Skip, int64(r.Taken)
		value, err = proto.Marshal(counter)
	case key.Table() == submissionTable:
		row := &rows.ParentSubmission{}
		err = proto.Unmarshal(value, row)
		spec := &tuttiv1.JobSpec{Book: row.Spec.GetBook(), Begin: row.Spec.GetBegin(), NoRequeue: row.Spec.GetNoRequeue()}
		p.unseen[row.Job] = r.NewSite && !r.MachinesAreOff && jobspec.Crosses(row.Spec.GetPieces())
		for _, piece := range row.Spec.GetPieces() {
			piece.Script, piece.Or, spec.Pieces = nil, nil, append(spec.Pieces, piece)
		}
		p.specs[row.Job] = spec
	case key.Table() == progressTable:
		row := &rows.ParentProgress{}
		if err := proto.Unmarshal(value, row); err != nil {
			return nil, false, err
		}
		p.restoreProgress(row, r)
		if spec := p.specs[row.Job]; spec.GetBook() && core.TimeOf(spec.Begin) <= p.Now {
			// A release would fail it, though it may well have completed.
			lobby.SetApart(row.Ticket, "its start had passed when the site was restored from a backup")
		}
		if p.unseen[row.Job] {
			lobby.SetApart(row.Ticket, "it may be running at a partner as the old site's job, until that partner ends the old partnership")
		}
		value, err = proto.Marshal(row)
	case key.Table() == partners.Table:
		groups, _ := partners.GroupsIn(value) // Restore reads it too.
		p.abroad = append(p.abroad, groups...)
		value, err = partners.Restore(value)
	case key.Table() == hosting.Table:
		value, err = hosting.Restore(value, p.Taken)
	case key.Table() == resultsTable:
		value, err = restoreResults(value)
	case key.Table() == searchTable:
		return nil, false, nil
	case lobby.Owns(key):
		return lobby.Restore(key, value)
	}
	return value, true, err
}

// restoreCounter begins an epoch, before any number is skipped.
func restoreCounter(counter *rows.ParentCounter, alone bool) {
	counter.Restored, counter.RestoredAlone, counter.KeysHeard = counter.Last, alone, nil
	if alone && counter.KeysAfter == nil {
		counter.KeysAfter = new(core.JobID(core.ParentGroup, counter.Restored))
	}
}

// Search follows the last row. It returns the one under SearchKey, given the number from which the parent goes on and the site's
// own clusters that may have attempts of earlier epochs.
func (p *Restorer) Search(next uint64, own []int32, abroad bool) *rows.ParentSearch {
	if abroad {
		own = append(own, p.abroad...)
	}
	return &rows.ParentSearch{Before: core.JobID(core.ParentGroup, next+1), Groups: own}
}

// restoreProgress holds a workflow. One that had not had go loses any promise, and may have run since, so an attempt is counted for that.
func (p *Restorer) restoreProgress(row *rows.ParentProgress, r lobby.Restoration) {
	once := p.specs[row.Job].GetNoRequeue()
	if row.Stage >= rows.ParentProgress_STAGE_GO {
		row.Ticket = r.Ticket(row.Job, row.Ticket, row.Attempt, true, once)
		if p.ChargedUntil != 0 && row.State == tuttiv1.State_STATE_RUNNING {
			p.charge(row, p.specs[row.Job].GetPieces())
		}
		return
	}
	row.Ticket, row.Attempt = r.Ticket(row.Job, row.Ticket, row.Attempt, false, once), row.Attempt+1
	row.Accepted = row.Accepted || p.specs[row.Job].GetBook() && row.Acknowledged != 0
	row.Stage, row.State = rows.ParentProgress_STAGE_OPEN, tuttiv1.State_STATE_WAITING
	row.Revision, row.Acknowledged, row.Start, row.ShownStart, row.Fallback = 0, 0, 0, 0, nil
}

// charge adds what a running workflow has used in its attempt to what its earlier ones did.
func (p *Restorer) charge(row *rows.ParentProgress, pieces []*tuttiv1.Piece) {
	row.PieceSeconds = append(row.PieceSeconds, make([]float64, len(pieces)-len(row.PieceSeconds))...)
	ran := max(0, p.ChargedUntil.Sub(core.Time(row.ShownStart)).Seconds())
	for i, piece := range pieces {
		if row.Chosen != nil {
			piece = row.Chosen[i]
		}
		used := ran * float64(piece.Nodes)
		if p.Site != nil && p.Site.Cluster(piece.Cluster) != nil {
			used *= p.Site.Cluster(piece.Cluster).Portion(piece) // Nothing says whether it had larger nodes than it takes first.
		}
		if row.Chosen != nil {
			row.Earlier = noteEarlier(row.Earlier, i, piece.Cluster, used)
		}
		row.PieceSeconds[i] += used
		row.NodeSeconds += used
	}
}

// LiveIDs implements lobby.Host.
func (p host) LiveIDs() []uint64 { return slices.Sorted(maps.Keys(p.live)) }

// LastStart implements lobby.Host.
func (p host) LastStart(id uint64) core.Time {
	w := p.live[id]
	switch {
	case w.spec.Book:
		return core.TimeOf(w.spec.Begin)
	case w.isTenant():
		if _, err := p.tenancyOf(w.spec); err != nil {
			return 0
		}
	}
	return jobspec.LastStart(w.asked)
}

// SkipNumbers implements core.NumberSkipper.
func (p *Parent) SkipNumbers() {
	p.lobby.WentBack()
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
		return lobby.Waits{Job: row.Job, Unfinished: true, Unmet: row.Ticket.GetAfter(), Changed: row.Ticket.GetAsked()}, err
	case finishedTable:
		job := &tuttiv1.Job{}
		err := proto.Unmarshal(value, job)
		return lobby.Waits{Job: key.Number(), Asked: job.Spec.GetAfter(), Ran: job.Summary.GetStart() != 0}, err
	}
	return lobby.WaitsOf(key, value)
}
