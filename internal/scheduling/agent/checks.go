package agent

import (
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

const (
	// retestFor bounds how long one launch keeps a machine unfit, since its owner may remove what it needs.
	retestFor = time.Hour
	// sickness is what goes wrong on a simulated node that is sick.
	sickness = "its launch failed"
)

// A retest is a launch of the agent's own that failed again when it was rehearsed.
// Until the given time, the machine passes no check unless that passes too, or finds other mounts.
type retest struct {
	launch *wire.StartShare
	mounts uint64
	until  core.Time
}

// checkMachine answers an order to check, whose launch may be nil.
func (a *Agent) checkMachine(launch *wire.StartShare) {
	answer, own := &wire.Checked{}, false
	tried := slices.Sorted(maps.Keys(a.nodes))
	if launch != nil {
		answer.Share, own, tried = new(launch.Share), a.shares[launch.Share] != nil, launch.Nodes
	} else if a.env.Now() < a.retest.until {
		launch = a.retest.launch
	}
	done := func(found *wire.Checked) {
		answer.Trouble, answer.Mounts, answer.Turns = found.Trouble, found.Mounts, found.Turns
		if own && found.Trouble != "" {
			a.retest = retest{launch, found.Mounts, a.env.Now().Add(retestFor)}
		} else if answer.Share == nil && found.Mounts != 0 && found.Mounts != a.retest.mounts {
			answer.Trouble = "" // The mount is back, and the owner has removed the folder meanwhile.
		}
		if answer.Share == nil {
			a.addUnhealthy(answer)
		}
		a.send(&wire.FromAgent{Checked: answer})
	}
	switch answer.Nodes = a.sickAmong(tried); {
	case answer.Nodes != nil:
		own = false // It has no script to rehearse.
		done(&wire.Checked{Trouble: sickness})
	case a.scripts == nil || launch != nil && launch.Setting == nil:
		done(&wire.Checked{})
	default:
		a.scripts.Check(launch, done)
	}
}

// SetSick makes every launch on some simulated nodes fail, or mends them. It ignores
// other agents' nodes, and tells no scheduler. What is running there goes on.
func (a *Agent) SetSick(nodeNames []string, sick bool) { a.SetAilment(nodeNames, FailsLaunch, sick) }

// isSick reports whether a simulated node fails its health check.
func (n *node) isSick() bool { return len(n.ailments) > 0 }

func (a *Agent) sickAmong(nodes []int32) (sick []int32) {
	for _, i := range nodes {
		if n := a.nodes[i]; n != nil && n.ails(FailsLaunch) {
			sick = append(sick, i)
		}
	}
	return sick
}

// misfire ends a share that was to start on a sick node.
func (a *Agent) misfire(s *share) {
	if a.env.Witnessing() {
		a.env.Witness(&wire.Witness{
			Kind: wire.Witness_KIND_LAUNCH_FAILED, Job: s.job, Attempt: s.order.Attempt, Piece: s.order.Task.GetPiece(),
			Nodes: a.hostList(a.sickAmong(s.nodes)),
		})
	}
	s.state.Misfired = true
	a.refuse(s, sickness)
}
