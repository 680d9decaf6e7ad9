package bridge

import (
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// Serve implements core.Scheduler. The cluster's ordinary jobs are Slurm's, so it has none.
func (b *Bridge) Serve(call *core.Call) {
	switch request := call.Request.(type) {
	case *wire.PilotCall:
		if request.Token == "" && !b.reachesSlurm() { // A guard asks whether the bridge could end its job.
			b.env.Reply(call, nil, connect.NewError(connect.CodeUnavailable, "Slurm is out of reach"))
			return
		}
		switch {
		case request.Guard != "":
			b.env.Reply(call, b.book.serveGuard(request), nil)
		case b.clerk.ranBeforeRestore(request):
			b.env.Reply(call, b.clerk.stopOldPilot(request), nil)
		default:
			b.book.servePilot(call, request)
		}
	case *tuttiv1.StatusRequest:
		b.env.Reply(call, b.status(), nil)
	case *tuttiv1.NodesRequest:
		if !b.fresh() {
			b.env.Reply(call, nil, connect.Errorf(connect.CodeUnavailable, "%s: %s", b.cluster.Name, b.obstacle()))
		} else {
			b.env.ReplyLater(call, b.view.describeNodes)
		}
	case *tuttiv1.DrainRequest:
		if !request.Dead {
			b.env.Reply(call, nil, b.useScontrol())
		} else if err := b.book.declareDead(request.Nodes); err != nil {
			b.env.Reply(call, nil, err)
		} else {
			b.env.Reply(call, &tuttiv1.DrainResponse{}, nil)
		}
	case *tuttiv1.ListRequest:
		b.env.Reply(call, &tuttiv1.ListResponse{}, nil)
	case *tuttiv1.DetailsRequest:
		b.env.Reply(call, &tuttiv1.DetailsResponse{}, nil)
	case *tuttiv1.HistoryRequest:
		b.env.Reply(call, &tuttiv1.HistoryResponse{}, nil)
	case *tuttiv1.EventsRequest:
		b.env.Reply(call, &tuttiv1.EventsResponse{}, nil)
	case *tuttiv1.UsageRequest:
		b.env.Reply(call, &tuttiv1.UsageResponse{}, nil)
	case *tuttiv1.ShareRequest:
		b.env.Reply(call, &tuttiv1.ShareResponse{}, nil)
	case *tuttiv1.SubmitRequest, *tuttiv1.PlanRequest:
		b.env.Reply(call, nil, connect.NewError(connect.CodeInvalidArgument, jobspec.OnlyWorkflows(b.cluster).Error()))
	case *tuttiv1.ChangeRequest:
		b.env.ReplyLater(call, func() proto.Message { return jobspec.NoneFound(b.site, b.cluster.Group, request.Ids) })
	case interface{ GetId() uint64 }:
		b.env.Reply(call, nil, jobspec.NotFound(b.site, b.cluster.Group, request.GetId()))
	default:
		b.env.Reply(call, nil, b.useScontrol())
	}
}

func (b *Bridge) useScontrol() error {
	return connect.Errorf(connect.CodeFailedPrecondition, "%s keeps its own Slurm: use Slurm's scontrol for that", b.cluster.Name)
}

func (b *Bridge) status() *tuttiv1.StatusResponse {
	status := &tuttiv1.StatusResponse{
		Name: b.cluster.Name, KeepsSlurm: true, Now: b.env.Now().Seconds(), MaxLimit: b.site.Policy.MaxLimit.Seconds(),
		Queued: int32(len(b.line.parts) - len(b.book.standing)), Held: int32(len(b.book.standing)),
	}
	if b.fresh() {
		b.view.count(status)
		status.Warnings = slices.Concat(b.view.Obstacles, b.view.Warnings)
	} else {
		status.Warnings = []string{b.obstacle()}
	}
	if err := b.clerk.pulseFailure; err != nil && b.fresh() {
		status.Warnings = append(status.Warnings, "its holds would outlast the bridge: "+err.Error())
	}
	if job := b.clerk.othersOldPilot(Running); b.state.Fenced && job != 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("Slurm's job %d may be a piece of the site that this one was restored from, so no script starts again until it has ended", job))
	} else if b.state.Fenced && b.clerk.fence.clearSince == 0 {
		status.Warnings = append(status.Warnings, "a piece from before the restore may be running, so no script starts again until Slurm has every node in service, or for 12 minutes")
	}
	if !b.link.Up() {
		status.Warnings = append(status.Warnings, "the parent is out of reach, so no workflow can start here")
	}
	return status
}

// reachesSlurm counts the pulse, which goes on through a long visit.
func (b *Bridge) reachesSlurm() bool {
	return b.fresh() || b.clerk.pulseFailure == nil && b.env.Now() < b.clerk.pulsed.Add(pulsePeriod+staleAfter)
}
