package child

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// slowLaunch stands for watchdogs that take each order, and have yet to start its script.
type slowLaunch struct {
	agent.Scripts
	news []*wire.ShareState
}

func (*slowLaunch) Adopt() []*wire.StartShare { return nil }
func (*slowLaunch) Renew(*wire.Renewal)       {}

func (s *slowLaunch) Start(order *wire.StartShare) {
	s.news = append(s.news, &wire.ShareState{Share: order.Share, Phase: wire.ShareState_PHASE_WAITING})
}

func (s *slowLaunch) News() (news []*wire.ShareState) {
	news, s.news = s.news, nil
	return news
}

func TestAJobWhoseAgentIsLaunchingItIsUnknownOnlyOnceThatIsOverdue(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.Disconnected(agentPeer)
	r.agent = agent.New(r.agentHost, r.cluster, 1, &slowLaunch{})
	r.Connected(agentPeer)
	r.agent.Connected(core.Peer{Group: 1})
	r.settle()
	job := spec("u", 1, 100, 0)
	job.Pieces[0].Script = &tuttiv1.Script{Text: "true"}
	submitted := coretest.Call(r.Child, "admin", &tuttiv1.SubmitRequest{Spec: job})
	r.settle()
	r.until(2)
	asked := coretest.Call(r.Child, "admin", &tuttiv1.GetRequest{Id: submitted.Response.(*tuttiv1.SubmitResponse).Job.Id})
	if r.until(4); asked.Done {
		t.Fatalf("within its window it is %v", asked.Response)
	}
	r.until(core.SilenceShown.Seconds())
	if got, _ := asked.Response.(*tuttiv1.GetResponse); got.GetJob().GetSummary().GetState() != tuttiv1.State_STATE_UNKNOWN {
		t.Errorf("once its start is overdue, it is %v", got)
	}
}
