package scriptsim

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
	"tutti/internal/scheduling/watch"
)

// These are how long a script's watchdog waits for nodes that do not answer.
const (
	rollPatience   = 1500 * time.Millisecond
	timingPatience = 3 * time.Second
)

// others returns the shares that stand by in a script's roster. Any may be nil.
func (s *share) others() (others []*share) {
	for i, endpoint := range s.roster.GetEndpoints() {
		if i > 0 {
			others = append(others, s.world.endpoints[endpoint.Address])
		}
	}
	return others
}

// script returns the latest for a share's piece, or nil.
func (s *share) script() *share {
	lead := s.world.leads[s.piece(s.account.Piece)]
	if lead != nil && lead.account.Hetjob {
		return s.world.leads[s.piece(0)]
	}
	return lead
}

// hetGroups returns the shares of each of a hetjob's other pieces, as others does. A piece that is not whole has a nil.
func (s *share) hetGroups() (groups [][]*share) {
	for piece := 1; s.account.Hetjob && piece < len(s.order.Setting.Meeting.Leads); piece++ {
		group := []*share{s.world.leads[s.piece(piece)]}
		if lead := group[0]; lead != nil && lead.roster == nil && len(lead.order.Setting.Cpus) > len(lead.order.Nodes) {
			group = append(group, nil)
		} else if lead != nil {
			group = append(group, lead.others()...)
		}
		groups = append(groups, group)
	}
	return groups
}

// allOthers returns those of all its pieces.
func (s *share) allOthers() []*share { return append(s.others(), slices.Concat(s.hetGroups()...)...) }

// caller returns the script that has tasks in a share that stands by, or nil.
func (s *share) caller() *share {
	if script := s.script(); script != nil && script.account.Begun != nil && !script.exited() && slices.Contains(script.allOthers(), s) {
		return script
	}
	return nil
}

func (s *share) takesCall(caller *Machine) bool {
	return s != nil && s.answers(caller) && s.running() && !s.closed && !s.frozen
}

// hangUp follows the end of a script's tasks, which that notices after a time.
func (s *share) hangUp(noticed time.Duration) {
	if s.kind() != record.Tasks {
		return
	}
	script := s.caller()
	if script == nil || script.program.OnLoss == nil || !s.host.Reaches(script.host) {
		return
	}
	if s.account.Piece != script.account.Piece && s.account.Outcome == record.Cancelled {
		return // A hetjob whose owner cancels one piece is meant to go on without it.
	}
	s.host.Set(new(timers.Timer), s.host.Now().Add(noticed), func() {
		if script.running() && script.account.Told == nil {
			script.plan(0, true, func() {
				script.logf("has lost its tasks on %s", s.nodes)
				if script.account.Stopped == nil {
					script.endedFor = s
				}
				script.exit(*script.program.OnLoss)
			})
		}
	})
}

// CallRoll implements watch.Peers. It knows only of the cuts that last until the call.
func (s *share) CallRoll(failed bool, done func(answer *wire.ShareState)) bool {
	answer, takes := &wire.ShareState{}, s.world.moment()
	leads := len(s.order.Setting.GetMeeting().GetLeads())
	mayBeCutOff := failed && leads > 1 && !s.account.Hetjob
	if !watch.HasOtherShares(s.order) && !mayBeCutOff {
		return false
	}
	absent := func(other *share) bool { return !other.takesCall(s.Machine) }
	answer.Whole = s.roster != nil && !slices.ContainsFunc(s.others(), absent)
	for i, group := range s.hetGroups() {
		if !slices.ContainsFunc(group, absent) {
			answer.WholePieces = append(answer.WholePieces, int32(i+1))
		}
	}
	for _, other := range s.allOthers() {
		if other != nil && !other.answers(s.Machine) {
			answer.Unreached, takes = true, rollPatience
		} else if other != nil && other.frozen {
			takes = rollPatience
		}
	}
	for piece := range leads {
		if partner := s.world.leads[s.piece(piece)]; mayBeCutOff && partner != nil && !partner.answers(s.Machine) {
			answer.CutFrom, takes = append(answer.CutFrom, int32(piece)), rollPatience
		}
	}
	s.after(takes, func() { s.tell(func() { done(answer) }) })
	return true
}

// ShareTiming implements watch.Peers.
func (s *share) ShareTiming(own func() *wire.Timing, hear func(*wire.Timing, core.Time), done func(all bool)) {
	all, takes := s.roster != nil || len(s.order.Setting.Cpus) <= len(s.order.Nodes), s.world.draw(5*time.Millisecond, 10*time.Millisecond)
	for _, other := range s.allOthers() {
		if !other.takesCall(s.Machine) {
			all, takes = false, timingPatience
			continue
		}
		timing, heard := own(), other.Now()
		other.tell(func() {
			answer, at := other.rules.Compare(timing, heard), s.Now()
			s.tell(func() { hear(answer, at) })
		})
	}
	s.after(takes, func() { s.tell(func() { done(all) }) })
}
