package jobspec

import (
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// longestNamed is the longest host list that a reason spells out.
const longestNamed = 200

// endInFlight is how long before an agent's last word a script may have ended, without that word saying so.
const endInFlight = 250 * time.Millisecond

// Unknown returns the silence that makes a run's state unknown at a time, or nil.
func Unknown(run *wire.RunStatus, now core.Time) *tuttiv1.Silence {
	silence := run.GetSilence()
	switch since := core.Time(silence.GetSince()); {
	case silence == nil || !silence.Awaited && now.Sub(since) < core.SilenceShown-endInFlight:
		return nil
	case silence.Nodes == "":
		return &tuttiv1.Silence{Nodes: run.Nodes, Since: since.Seconds()}
	default:
		return &tuttiv1.Silence{Nodes: silence.Nodes, Since: since.Seconds()}
	}
}

// JoinSilences returns one that covers both, of which either may be nil.
func JoinSilences(a, b *tuttiv1.Silence) *tuttiv1.Silence {
	switch {
	case a == nil:
		return b
	case b == nil:
		return a
	}
	return &tuttiv1.Silence{Nodes: strings.Trim(a.Nodes+","+b.Nodes, ","), Since: min(a.Since, b.Since)}
}

// ShowUnknown changes the summary of a job that has been given nodes to say that some are silent.
func ShowUnknown(s *tuttiv1.Summary, silence *tuttiv1.Silence) {
	s.State, s.Silence = tuttiv1.State_STATE_UNKNOWN, silence
	if s.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE { // That hold is certain, and `release --restored` must find it.
		s.Cause = tuttiv1.Cause_CAUSE_UNAVAILABLE
	}
	s.Reason = "no word from " + named(silence.Nodes) + " since " + clockTime(core.TimeOf(silence.Since))
}

// Fenced says why a requeued job may not start yet.
func Fenced(nodes string, until core.Time) string {
	return "its last attempt may be running on " + named(nodes) + ", which is silent, until " + clockTime(until)
}

func named(nodes string) string {
	if nodes == "" || len(nodes) > longestNamed {
		return "some of its nodes"
	}
	return nodes
}

func clockTime(t core.Time) string {
	return time.Unix(0, int64(t)).UTC().Format(time.DateTime + " MST")
}
