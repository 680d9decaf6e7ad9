package load

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/check/act"
	"tutti/check/record"
	"tutti/client"
)

// raised is the priority that a Priority call sets.
const raised = 9

// viaGo makes any call through the Go client.
func (p *player) viaGo(ctx context.Context, who *person, call *record.Call) {
	jobs, err := p.askGo(ctx, who.client, call)
	p.noteAnswer(call, jobs, err)
}

func (p *player) noteAnswer(call *record.Call, jobs []*tuttiv1.Summary, err error) {
	var failure *client.Error
	switch {
	case err == nil:
		call.Jobs = append(call.Jobs, p.seen(jobs...)...)
		return
	case errors.Is(err, client.ErrRefused):
		call.Outcome = record.Refused
	case errors.Is(err, client.ErrUnavailable):
		call.Outcome = record.Unavailable
	default:
		call.Outcome = record.Unknown
	}
	if call.Error = err.Error(); errors.As(err, &failure) {
		call.Code = failure.Code.String()
	}
}

func (p *player) askGo(ctx context.Context, c *client.Client, call *record.Call) ([]*tuttiv1.Summary, error) {
	one := func(job *tuttiv1.Summary, err error) ([]*tuttiv1.Summary, error) { return []*tuttiv1.Summary{job}, err }
	nodes := strings.Join(call.Nodes, ",")
	switch call.Op {
	case record.Submit:
		return one(c.Submit(ctx, p.spec(call.Ask)))
	case record.Clash:
		spec := p.spec(call.Ask)
		spec.Limit++
		return one(c.Submit(ctx, spec))
	case record.Get:
		job, err := c.Get(ctx, call.ID)
		return one(job.GetSummary(), err)
	case record.Final:
		job, err := c.Peek(ctx, call.ID)
		if err == nil {
			call.Jobs = p.seen(job.GetSummary())
			call.Jobs[0].Detail = p.detail(job)
		}
		return nil, err
	case record.Plan:
		_, err := c.Plan(ctx, p.spec(call.Ask))
		return nil, err
	case record.Share:
		_, err := c.Share(ctx, call.Groups[0], "")
		return nil, err
	case record.Details:
		details, err := c.Details(ctx, []uint64{call.ID})
		if err == nil && details[call.ID] == nil {
			call.Code = "not_found"
		}
		return nil, err
	case record.Nodes:
		reply, err := c.Nodes(ctx, call.Groups[0])
		for _, set := range reply.GetSets() {
			if call.Nodes = append(call.Nodes, record.Expand(set.GetNames())...); set.GetDrained() {
				call.Drained = append(call.Drained, record.Expand(set.GetNames())...)
			}
		}
		return nil, err
	case record.Queue:
		return c.List(ctx, client.Filter{Schedulers: call.Groups})
	case record.All:
		return c.Jobs(ctx, client.Search{Schedulers: call.Groups})
	case record.Cancel:
		return one(c.Cancel(ctx, call.ID))
	case record.Hold, record.Release:
		return one(c.Update(ctx, &tuttiv1.UpdateRequest{Id: call.ID, Held: new(call.Op == record.Hold), Rerun: call.Rerun, Key: key(call)}))
	case record.Extend:
		return one(c.Update(ctx, &tuttiv1.UpdateRequest{Id: call.ID, Limit: &call.Limit, Key: key(call)}))
	case record.Dismiss:
		return one(c.CancelPiece(ctx, call.ID, len(call.Ask.Pieces)-1))
	case record.Restart:
		return one(c.Signal(ctx, &tuttiv1.SignalRequest{Id: call.ID, Signal: &tuttiv1.Signal{Restart: true}, Key: key(call)}))
	case record.End:
		_, err := c.Partners(ctx, &tuttiv1.PartnersRequest{Name: record.Sites[1], Change: &tuttiv1.PartnersRequest_End{End: true}})
		return nil, err
	case record.Settle:
		return one(c.Settle(ctx, call.ID, false))
	case record.Priority:
		return one(c.Update(ctx, &tuttiv1.UpdateRequest{Id: call.ID, Priority: new(int32(raised)), Key: key(call)}))
	case record.Drain, record.Resume, record.Declare:
		request := &tuttiv1.DrainRequest{Nodes: nodes, Resume: call.Op == record.Resume, Dead: call.Op == record.Declare, Key: key(call)}
		return nil, c.Drain(ctx, call.Groups[0], request)
	case record.Reserve:
		_, err := c.Reserve(ctx, p.reservation(call))
		return nil, err
	case record.Book:
		var err error
		call.Overlapping, err = c.Maintain(ctx, call.Groups[0], &tuttiv1.MaintainRequest{
			Key: key(call), Window: &tuttiv1.Window{Name: call.Name, Nodes: nodes, From: call.From + p.epoch, Until: call.Until + p.epoch},
		})
		return nil, err
	default:
		status, err := c.Status(ctx, call.Groups[0])
		call.Held = int(status.GetHeld())
		for _, class := range status.GetClasses() {
			call.Unfree += int(class.GetBusy() + class.GetDown() + class.GetDrained() + class.GetUnknown())
		}
		return nil, err
	}
}

func (p *player) spec(ask *record.Ask) *tuttiv1.JobSpec {
	spec := &tuttiv1.JobSpec{
		Key: ask.Name, Name: ask.Name, Account: ask.Account, Priority: int32(ask.Priority), Limit: ask.Limit,
		FixedStart: ask.Fixed, Held: ask.Held, NoRequeue: ask.NoRequeue, Book: ask.Book, Urgent: ask.Urgent, Preemptible: ask.Preemptible,
	}
	if spec.Reservation = ask.Reservation; ask.Grace != 0 {
		spec.Grace = &ask.Grace
	}
	if ask.Begin != 0 {
		spec.Begin = ask.Begin + p.epoch
	}
	if ask.Deadline != 0 {
		spec.Deadline = ask.Deadline + p.epoch
	}
	if ask.Tasks > 0 {
		spec.Array = &tuttiv1.Array{Indices: fmt.Sprint("0-", ask.Tasks-1), Throttle: int32(ask.Throttle)}
	}
	if ask.After != "" {
		spec.After = []*tuttiv1.Dependency{{Job: ask.AfterID, Kind: map[string]tuttiv1.Dependency_Kind{
			"ok": tuttiv1.Dependency_KIND_AFTER_OK, "any": tuttiv1.Dependency_KIND_AFTER_ANY, "notok": tuttiv1.Dependency_KIND_AFTER_NOT_OK,
		}[ask.AfterKind]}}
	}
	for _, piece := range ask.Pieces {
		sent := shapeOn(piece.Cluster, piece)
		if piece.Or != "" {
			sent.Or = []*tuttiv1.Piece{shapeOn(piece.Or, piece)}
		}
		if piece.Act != nil {
			sent.Script = &tuttiv1.Script{Text: p.command(ask, piece), Dir: "/", Output: p.output(), Append: true}
		}
		if piece.OnNodeLoss != "" {
			sent.Script = &tuttiv1.Script{Text: p.survivorScript(ask), Dir: "/", Output: p.output(), Append: true}
			sent.OnNodeLoss = tuttiv1.NodeLoss(tuttiv1.NodeLoss_value["NODE_LOSS_"+strings.ToUpper(piece.OnNodeLoss)])
		}
		if piece.Prepare != nil {
			sent.Script.Prepare = act.Chore{Act: *piece.Prepare, Kind: record.Stage, Folder: p.Programs}.Command(p.Program)
			sent.PrepareLimit = record.StageLimit
		}
		if sent.Service = piece.Service; piece.Service {
			sent.Name, sent.Script.Ready = "service", fmt.Sprint("sleep ", piece.ReadyAfter)
		} else if piece.Waits {
			sent.Needs = []string{"service"}
		}
		if ask.NoFolder {
			sent.Script.Dir = filepath.Join(p.Notes, "absent")
		}
		if ask.OwnOutput {
			sent.Script.Output, sent.Script.Append, sent.Script.Patterns = p.ownOutput(ask), false, true // Patterns make its folder.
		}
		spec.Pieces = append(spec.Pieces, sent)
	}
	return spec
}

func shapeOn(cluster string, piece record.Piece) *tuttiv1.Piece {
	shape := &tuttiv1.Piece{
		Cluster: cluster, Nodes: int32(piece.Nodes), Gpus: int32(piece.GPUs), Cpus: int32(piece.Needs.CPUs), Memory: int64(piece.Needs.GiB) << 30,
		Exclude: strings.Join(piece.Exclude, ","),
	}
	if piece.Needs.NVMe {
		shape.Features = []string{"nvme"}
	}
	return shape
}

// command is a piece's script.
func (p *player) command(ask *record.Ask, piece record.Piece) string {
	part := act.Part{Act: *piece.Act, Notes: p.Notes, OwnOutput: ask.OwnOutput}
	if part.Chained {
		part.Tutti = p.Tutti
	}
	if ask.Hetjob {
		part.Groups = len(ask.Pieces)
	}
	return fmt.Sprintf("exec '%s' act '%s'\n", p.Program, part)
}

// output is where all of a machine's scripts write their complaints.
func (p *player) output() string { return filepath.Clean(p.Notes) + ".out" }

func (p *player) ownOutput(ask *record.Ask) string { return filepath.Join(p.Notes, ask.Name+".out") }

func (p *player) seen(jobs ...*tuttiv1.Summary) (all []record.Seen) {
	for _, job := range jobs {
		state := strings.ToLower(strings.TrimPrefix(job.GetState().String(), "STATE_"))
		one := p.sighting(job.GetId(), job.GetArrayId(), job.GetName(), state, job.GetStart())
		one.InDoubt = job.GetCause() == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES && strings.Contains(job.GetReason(), "may have completed")
		all = append(all, one)
	}
	return all
}

func (p *player) sighting(id, array uint64, name, state string, start float64) record.Seen {
	job := record.Seen{ID: id, Array: array, Name: name, State: state}
	if state == record.Promised {
		job.T = p.local(start)
	}
	return job
}

// local puts a time of the site, if there is one, on this machine's clock.
func (p *player) local(unix float64) float64 {
	if unix == 0 {
		return 0
	}
	return unix - p.epoch
}

func (p *player) detail(job *tuttiv1.Job) *record.Detail {
	summary := job.GetSummary()
	detail := &record.Detail{
		Index: int(summary.GetArrayIndex()), Attempts: int(job.GetAttempt()), FalseStarts: int(job.GetFalseStarts()),
		Exit: int(job.GetExitCode()), Reason: summary.GetReason(),
		Submitted: p.local(summary.GetSubmitted()), Ended: p.local(job.GetEnded()), NodeSeconds: summary.GetNodeSeconds(),
	}
	if runs := job.GetRuns(); p.HasSlices && len(runs) > 0 {
		detail.Nodes, detail.Started = record.Expand(runs[0].GetNodes()), p.local(runs[0].GetStarted())
	}
	for _, event := range job.GetHistory() {
		detail.History = append(detail.History, record.Event{At: p.local(event.GetAt()), Text: event.GetText(), T: p.local(event.GetStart())})
	}
	return detail
}
