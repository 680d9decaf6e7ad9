package lobby

import (
	"cmp"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/jobspec"
)

// A client proposes new dependencies before it looks for a circle, and they are made only if the proposal has stood ever since.
// So of any changes that would close one together, the last to be proposed sees the others. A new leader has no proposals.

type proposal struct {
	token uint64
	jobs  []uint64
	lapse *timers.Timer
}

// propose serves a request that makes a proposal, in place of any that the job has, or withdraws one.
func (l *Lobby) propose(call *core.Call, request *tuttiv1.UpdateRequest) error {
	id, owner, after := request.Id, l.ownerOf(request.Id), request.Propose.GetAfter()
	if owner == "" {
		return l.Absent(id)
	}
	if !proto.Equal(request, &tuttiv1.UpdateRequest{Id: id, Key: request.Key, Propose: request.Propose, Proposal: request.Proposal}) {
		return connect.NewError(connect.CodeInvalidArgument, "a proposal goes with no change")
	}
	change := &tuttiv1.UpdateRequest{Id: id, After: cmp.Or(request.Propose, &tuttiv1.Dependencies{})}
	if err := jobspec.CheckNewAfter(change); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if err := jobspec.MayUpdate(owner, call.User, call.Admin, change); err != nil {
		return err
	}
	if request.Propose != nil && request.Proposal != 0 {
		return l.renew(call, request)
	}
	if request.Propose != nil || l.sweeps.proposals[id].token == request.Proposal {
		l.dropProposal(id)
	}
	var p proposal
	if _, live := l.changeable(id); after != nil && (live || l.arrays[id] != nil) {
		p = proposal{token: l.env.Random() | 1, lapse: &timers.Timer{}}
		for _, d := range after {
			p.jobs = append(p.jobs, d.Job)
		}
		if l.sweeps.proposals == nil {
			l.sweeps.proposals = map[uint64]proposal{}
		}
		l.sweeps.proposals[id] = p
		l.letStand(id)
	}
	l.env.Reply(call, &tuttiv1.UpdateResponse{Proposal: p.token}, nil)
	return nil
}

// renew makes no proposal, since one must stand without a break.
func (l *Lobby) renew(call *core.Call, request *tuttiv1.UpdateRequest) error {
	if l.sweeps.proposals[request.Id].token != request.Proposal {
		return connect.NewError(connect.CodeFailedPrecondition, jobspec.ProposalLapsed)
	}
	l.letStand(request.Id)
	l.env.Reply(call, &tuttiv1.UpdateResponse{Proposal: request.Proposal}, nil)
	return nil
}

func (l *Lobby) letStand(id uint64) {
	l.timers.Set(l.sweeps.proposals[id].lapse, l.env.Now().Add(jobspec.PreparedLife), func() { l.dropProposal(id) })
}

func (l *Lobby) dropProposal(id uint64) {
	if p, ok := l.sweeps.proposals[id]; ok {
		l.timers.Stop(p.lapse)
		delete(l.sweeps.proposals, id)
	}
}

// updateOnce carries out a request that uses up any proposal. Which one that is makes no difference to its key.
func (l *Lobby) updateOnce(call *core.Call, request *tuttiv1.UpdateRequest) error {
	stands := request.Proposal == 0
	if !stands {
		if stands = l.sweeps.proposals[request.Id].token == request.Proposal; stands {
			l.dropProposal(request.Id)
		}
		request = proto.CloneOf(request)
		request.Proposal = 0
		call = &core.Call{User: call.User, Admin: call.Admin, Request: request}
	}
	return jobspec.ChangeOnce(l.env, call, request.Key, func() error {
		if !stands {
			return connect.NewError(connect.CodeFailedPrecondition, jobspec.ProposalLapsed)
		}
		return carryOut(l.vetUpdate(callerOf(call), request))
	})
}
