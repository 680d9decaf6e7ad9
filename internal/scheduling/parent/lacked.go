package parent

import (
	"cmp"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// A workflow that the backup lacks is pieced together from what its clusters have. That is enough to see a running attempt to its
// end and to charge for it. If it is whole, it can also run again, but is held first like those of the backup.

const submissionLost = "its submission was lost when the parent scheduler was restored from a backup"

// describedBy returns a part and a task of an attempt. Either is nil if no child has told of one.
func describedBy(finds []*find) (part *wire.Part, task *wire.Task) {
	for _, f := range finds {
		part = cmp.Or(part, f.remnant.GetPart())
		task = cmp.Or(task, cmp.Or(f.remnant.GetTasks()...))
	}
	return part, task
}

// pieceTogether returns a new workflow for an attempt that had go and was found whole. Any other that has a known
// owner is archived as failed, and the result is nil.
func (p *Parent) pieceTogether(id uint64, finds []*find) *workflow {
	part, task := describedBy(finds)
	guest := slices.ContainsFunc(finds, func(f *find) bool { return f.isGuest() && f.hadGo() })
	if part.GetAllPieces() == 0 && !guest { // Formats 1 to 5 have no count, so a later report could be of any piece.
		return nil
	}
	spec, submitted := specOf(part, task, finds), core.Time(part.Submitted)
	switch {
	case guest:
		p.archiveLacked(id, spec, submitted, finds, submissionLost+", and it was a partner's guest")
	case !slices.ContainsFunc(finds, (*find).hadGo):
		p.archiveLacked(id, spec, submitted, finds, submissionLost+", and it had yet to start: submit it again")
	case countRuns(finds) != int(part.AllPieces) || slices.Contains(spec.Pieces, nil):
		p.archiveLacked(id, spec, submitted, finds, submissionLost+", and not all of its pieces were found: it may have completed")
	default:
		ticket := &rows.Ticket{KeepWaiting: spec.KeepWaiting}
		if isWhole(finds) {
			ticket = lobby.Restoration{}.Ticket(id, ticket, finds[0].report.Attempt, spec.NoRequeue)
		}
		host{p}.Create(id, p.lobby.Scripts.Stow(id, spec), ticket, submitted)
		row := p.live[id].row
		row.History[0].At, row.FalseStarts = submitted.Seconds(), task.GetFalseStarts()
	}
	return p.live[id]
}

// isWhole reports whether an attempt's finds have all that a script of another would be given.
func isWhole(finds []*find) bool {
	_, task := describedBy(finds)
	return task != nil && !task.Abroad && task.ArrayId == 0 && task.Where == "" &&
		every(finds, func(f *find) bool { return len(f.remnant.GetTasks()) == len(f.report.Pieces) })
}

// specOf undoes splitParts and tasks. The task may be nil, and so may the pieces that it returns.
func specOf(part *wire.Part, task *wire.Task, finds []*find) *tuttiv1.JobSpec {
	spec := &tuttiv1.JobSpec{
		User: part.User, Account: part.Account, Priority: int32(part.Priority), NoRequeue: part.NoRequeue, ForParent: part.AtOnce,
		Begin: core.Time(part.Begin).Seconds(), Deadline: core.Time(part.Deadline).Seconds(), FixedStart: part.FixedStart,
		Book: part.Booked || part.WasBooked, Reservation: part.Reservation, Urgent: part.Evicts && part.Reservation == "",
		Name: task.GetName(), Comment: task.GetComment(), Preemptible: task.GetPreemptible(), KeepWaiting: task.GetKeepWaiting(),
		Pieces: piecesIn(finds, int(part.AllPieces)),
	}
	if part.Priority == core.KeptPriority {
		spec.Priority = core.BookingPriority
	}
	if task != nil && task.Grace != nil {
		spec.Grace = new(time.Duration(*task.Grace).Seconds())
	}
	for _, f := range finds {
		spec.Limit = max(spec.Limit, time.Duration(f.remnant.GetPart().GetLimit()).Seconds())
		for _, task := range f.remnant.GetTasks() {
			// A change of limit reaches the tasks, and not the part's pieces.
			if piece := spec.Pieces[task.Piece]; piece.GetLimit() != 0 {
				piece.Limit = time.Duration(task.Limit).Seconds()
			}
			if task.Script == nil && !task.Service && (task.Runtime != task.Limit || task.ExitCode != 0) {
				spec.Runtime, spec.ExitCode = new(time.Duration(task.Runtime).Seconds()), task.ExitCode
			}
		}
	}
	abroad := task.GetPiecesAbroad()
	for i, piece := range spec.Pieces {
		if len(abroad) > 0 && piece.GetCluster() == abroad[0].Cluster {
			spec.Pieces[i], spec.Limit, abroad = abroad[0], max(spec.Limit, abroad[0].Limit), abroad[1:]
		}
	}
	return spec
}

// piecesAbroad returns a task's. A partner tells a restored parent of nothing but their runs.
func piecesAbroad(spec *tuttiv1.JobSpec) (pieces []*tuttiv1.Piece) {
	for _, piece := range spec.Pieces {
		if !jobspec.Remote(piece) {
			continue
		}
		told := proto.CloneOf(jobspec.WithoutScript(piece))
		if told.Limit = jobspec.LimitOf(spec, piece); piece.Script != nil {
			told.Script = &tuttiv1.Script{}
		}
		pieces = append(pieces, told)
	}
	return pieces
}

// archiveLacked leaves it to the clusters' reports to fill in the runs, and with them the charge.
func (p *Parent) archiveLacked(id uint64, spec *tuttiv1.JobSpec, submitted core.Time, finds []*find, reason string) {
	var unnumbered []*tuttiv1.Piece
	for _, f := range finds {
		if len(f.report.Pieces) == 0 {
			unnumbered = append(unnumbered, f.remnant.GetPart().GetPieces()...)
		}
	}
	now := p.env.Now().Seconds()
	job := &tuttiv1.Job{
		Spec: spec, Attempt: finds[0].report.Attempt, Ended: now,
		History: []*tuttiv1.Event{{At: submitted.Seconds(), Text: "submitted"}, {At: now, Text: "failed"}},
	}
	for i, piece := range spec.Pieces {
		if piece == nil && len(unnumbered) > 0 {
			piece, unnumbered = unnumbered[0], unnumbered[1:]
		}
		spec.Pieces[i], job.Runs = cmp.Or(piece, &tuttiv1.Piece{Cluster: "unknown"}), append(job.Runs, &tuttiv1.PieceRun{})
	}
	job.Spec, job.Summary = p.lobby.Scripts.Stow(id, spec), jobspec.Summarize(id, spec, submitted.Seconds())
	job.Summary.State, job.Summary.Reason, job.Summary.Recorded = tuttiv1.State_STATE_FAILED, reason, now
	p.lobby.History.Put(id, job)

	dying := &rows.ParentDying{Job: id, Attempt: job.Attempt, State: job.Summary.State, User: spec.User, Name: new(spec.Name), Ended: int64(p.env.Now())}
	for _, f := range finds {
		if f.remains() && !f.isGuest() {
			dying.Groups = append(dying.Groups, f.link.number())
		}
	}
	if dying.Groups != nil || p.epilogs[id] != nil {
		p.running.dying[id] = dying
		p.namesakes.set(spec.User, spec.Name, id, true)
		p.env.Put(core.NumberKey(dyingTable, id), dying)
	}
}

// cannotStart reports whether w was pieced together, and nothing but that keeps it from another attempt.
func (p *Parent) cannotStart(w *workflow) bool {
	return p.piecedTogether(w.id) && w.eligible()
}

func (p *Parent) piecedTogether(id uint64) bool {
	return p.search != nil && p.search.survivors[id] != nil && p.search.survivors[id].row.PiecedTogether
}

// checkWhole refuses to requeue such a workflow.
func (p *Parent) checkWhole(request *tuttiv1.UpdateRequest) error {
	if request.Requeue && p.live[request.Id] != nil && p.piecedTogether(request.Id) {
		return connect.Errorf(connect.CodeFailedPrecondition, "job %d could not start again, since %s, so it was not requeued", request.Id, submissionLost)
	}
	return nil
}
