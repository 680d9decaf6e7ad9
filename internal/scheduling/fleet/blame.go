package fleet

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// suspicionLasts is how long one user's failure on a machine waits for another's.
const suspicionLasts = 10 * time.Minute

// notHere is in the reason of a drain for what one job needs.
const notHere = " can start elsewhere, but not here "

func isUsersLaunch(reason string) bool {
	return strings.HasPrefix(reason, unfitReason) && strings.Contains(reason, notHere)
}

// A suspicion is the last failure on a machine that its user may have caused.
type suspicion struct {
	user  string
	until core.Time
}

// drainIfToBlame takes the last answer of an inquiry, and reports whether the share's machine is unfit.
func (f *Fleet) drainIfToBlame(s *share, answer *wire.Checked) bool {
	if answer.Trouble == "" {
		return false
	}
	if r := s.run; r.row.Scripted {
		whose := r.row.Task.User + "'s job "
		if !f.machineIsToBlame(s, answer) || !f.mayDrainFor(whose, s.agent) {
			return false
		}
		answer = &wire.Checked{Nodes: answer.Nodes, Trouble: fmt.Sprintf("%s%d%s(%s)", whose, r.ID.Job, notHere, answer.Trouble)}
	}
	f.drainUnfit(s.agent, answer)
	return true
}

// machineIsToBlame weighs a failure that the jury did not share.
func (f *Fleet) machineIsToBlame(s *share, answer *wire.Checked) bool {
	jury := slices.DeleteFunc(slices.Clone(s.inquiry.passed), func(passed *wire.Checked) bool { return ledApart(answer, passed) })
	sameMounts := func(passed *wire.Checked) bool { return answer.Mounts != 0 && passed.Mounts == answer.Mounts }
	if allLedApart := len(jury) == 0 && len(s.inquiry.passed) > 0; !allLedApart && !slices.ContainsFunc(jury, sameMounts) {
		return true
	}
	now, user, last := f.env.Now(), s.run.row.Task.User, s.agent.suspicion
	s.agent.suspicion = suspicion{user, now.Add(suspicionLasts)}
	return now < last.until && last.user != user
}

// ledApart reports whether a user's link led a launch another way where it failed than where it passed.
func ledApart(failed, passed *wire.Checked) bool {
	targets := map[uint64]uint64{}
	for _, turn := range passed.Turns {
		targets[turn.Place] = turn.Target
	}
	return slices.ContainsFunc(failed.Turns, func(turn *wire.Checked_Turn) bool { return turn.Target != targets[turn.Place] })
}

// mayDrainFor bounds the machines that one user's jobs keep out of service,
// since no other user may need the mount, program or account that they lack.
func (f *Fleet) mayDrainFor(whose string, p *peer) bool {
	out := map[int]bool{p.number: true}
	for _, n := range f.drained {
		if strings.HasPrefix(f.pool.nodes[n].drained, unfitReason+whose) {
			out[f.agentOf(n)] = true
		}
	}
	return len(out) <= aFewOf(len(f.agents))
}
