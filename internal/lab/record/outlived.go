package record

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

// insertShed takes a node that failed at some time out of a share that ran on, and gives it one of its own beside that.
func insertShed(shares []*share, s *share, node string, at core.Time) []*share {
	nodes := expand(s.nodes)
	i := slices.Index(nodes, node)
	if i < 0 {
		return shares // The witness is a repeat.
	}
	lost := *s
	lost.nodes, lost.end, lost.outcome, lost.frozen = node, at, NodeFailure, slices.Clone(s.frozen)
	s.nodes = hostlist.Compress(slices.Delete(nodes, i, i+1))
	return slices.Insert(shares, slices.Index(shares, s), &lost)
}

// replacedBy returns the node that a witness's share replaces, if any. That tells it from one which died on the same node.
func replacedBy(w *wire.Witness) string {
	if w.Kind == wire.Witness_KIND_NODE_SHED {
		return ""
	}
	return w.Lost
}

// standsAlone reports whether a share must have a line of its own: it is a replacement, or was lost by a piece that may outlive that.
func (f *finisher) standsAlone(s *share) bool {
	j := f.numbered[s.job]
	lost := s.outcome == NodeFailure && j != nil && trace.OnNodeLoss(j.line.Pieces, new(int(s.piece)), f.cluster(s.group)) != ""
	return lost || s.replaces != ""
}

// killedBetween reports whether a share's agent was killed after its start and before some time.
func (f *finisher) killedBetween(s *share, at core.Time) bool {
	return slices.ContainsFunc(f.kills[core.Peer{Group: int(s.group), Agent: int(s.agent)}], func(kill core.Time) bool { return s.start <= kill && kill < at })
}
