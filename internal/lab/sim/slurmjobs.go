package sim

import (
	"cmp"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/slurmsim"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/scheduling/jobspec"
)

// requeueDelay is how long Slurm keeps a job that has lost a node from starting again.
const requeueDelay = 2 * time.Minute

// A slurmJob is an ordinary job of a cluster's own Slurm.
type slurmJob struct {
	*slurmCluster
	spec  *tuttiv1.JobSpec
	state tuttiv1.State
	// number is the record's, and id is Slurm's.
	number, id uint64
	attempt    uint32
	// nodes is a host list while it runs.
	nodes string
}

// serve stands for sbatch, scancel and squeue.
func (c *slurmCluster) serve(request proto.Message) (proto.Message, error) {
	switch r := request.(type) {
	case *tuttiv1.SubmitRequest:
		j := &slurmJob{slurmCluster: c, spec: r.Spec, number: core.JobID(c.group, uint64(len(c.jobs)+1))}
		if err := j.queue(core.TimeOf(r.Spec.Begin).Add(c.sim.facilities.Of(c.group).Ahead)); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, "sbatch: "+err.Error())
		}
		c.jobs = append(c.jobs, j)
		return &tuttiv1.SubmitResponse{Job: j.summary()}, nil
	case *tuttiv1.ListRequest:
		list := &tuttiv1.ListResponse{}
		for _, j := range c.jobs {
			if !jobspec.Finished(j.state) && cmp.Or(r.User, j.spec.User) == j.spec.User {
				list.Jobs = append(list.Jobs, j.summary())
			}
		}
		return list, nil
	case interface{ GetId() uint64 }:
		place := r.GetId()/core.MaxGroups - 1
		if place >= uint64(len(c.jobs)) {
			return nil, connect.NewError(connect.CodeNotFound, "invalid job id")
		} else if _, cancels := r.(*tuttiv1.CancelRequest); !cancels {
			return &tuttiv1.GetResponse{Job: &tuttiv1.Job{Summary: c.jobs[place].summary()}}, nil
		} else if jobspec.Finished(c.jobs[place].state) {
			return nil, connect.NewError(connect.CodeFailedPrecondition, "the job has already finished")
		}
		c.Scancel(c.jobs[place].id)
		return &tuttiv1.CancelResponse{}, nil
	}
	return nil, connect.Errorf(connect.CodeFailedPrecondition, "a simulated Slurm takes no %s", proto.MessageName(request).Name())
}

func (j *slurmJob) summary() *tuttiv1.Summary {
	return &tuttiv1.Summary{Id: j.number, Name: j.spec.Name, User: j.spec.User, State: j.state}
}

func (j *slurmJob) queue(begin core.Time) (err error) {
	piece := j.spec.Pieces[0]
	j.state, j.attempt = tuttiv1.State_STATE_PENDING, j.attempt+1
	j.id, err = j.Sbatch(slurmsim.Batch{
		User: j.spec.User, Account: j.spec.Account, Nodes: int(piece.Nodes), Need: site.Need(piece),
		Limit: core.DurationOf(cmp.Or(piece.Limit, j.spec.Limit)), Begin: begin, Program: j.run, Watch: j.follow,
	})
	return err
}

func (j *slurmJob) run(exit func(code int32)) (stop func(force bool)) {
	j.Clock.After(core.DurationOf(j.spec.GetRuntime()), func() { exit(j.spec.ExitCode) })
	return func(bool) { exit(128 + 15) }
}

// follow takes the job's start or end.
func (j *slurmJob) follow(seen *bridge.Job) {
	if seen.State == bridge.Running {
		j.state, j.nodes = tuttiv1.State_STATE_RUNNING, j.HostList(seen.Nodes)
		j.witness(wire.Witness_KIND_RUN_STARTED, 0)
		return
	}
	outcome := cmp.Or(seen.Verdict, wire.Outcome_OUTCOME_COMPLETED)
	if seen.Verdict == 0 && seen.ExitCode != 0 {
		outcome = wire.Outcome_OUTCOME_FAILED
	}
	if j.nodes != "" {
		j.witness(wire.Witness_KIND_RUN_ENDED, outcome)
	}
	j.nodes, j.state = "", cmp.Or(finalStates[outcome], tuttiv1.State_STATE_FAILED)
	if outcome == wire.Outcome_OUTCOME_NODE_FAILURE && !j.spec.NoRequeue {
		j.state = tuttiv1.State_STATE_PENDING
		if err := j.queue(j.Clock.Now().Add(requeueDelay)); err != nil {
			j.sim.fail("%s cannot requeue %s: %w", j.Name, j.spec.Name, err)
		}
	}
}

var finalStates = map[wire.Outcome]tuttiv1.State{
	wire.Outcome_OUTCOME_COMPLETED: tuttiv1.State_STATE_COMPLETED, wire.Outcome_OUTCOME_TIMEOUT: tuttiv1.State_STATE_TIMEOUT,
	wire.Outcome_OUTCOME_CANCELLED: tuttiv1.State_STATE_CANCELLED,
}

func (j *slurmJob) witness(kind wire.Witness_Kind, outcome wire.Outcome) {
	j.sim.witness(&wire.Witness{
		Kind: kind, At: int64(j.sim.now), Group: int32(j.group), Job: j.number, Attempt: j.attempt, Restarts: j.attempt - 1, Nodes: j.nodes, Outcome: outcome,
	})
}
