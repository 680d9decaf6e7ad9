package trace

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"tutti/internal/contract/site"
	"tutti/internal/text/hostlist"
	"tutti/internal/text/suggest"
)

// MaxSeconds bounds every time and duration in a trace, so that their sums fit
// in nanoseconds. It is about 30 years.
const MaxSeconds = 1e9

// A checker refuses lines that cannot be played. A job that is well formed but
// asks for too much is played, so that the record shows its refusal.
type checker struct {
	site     *site.Site
	clusters []string
	nodes    map[string]bool
	sliced   hostlist.Sliced
}

func newChecker(s *site.Site) *checker {
	c := &checker{site: s, clusters: s.ClusterNames(), nodes: map[string]bool{}, sliced: s.Sliced()}
	for _, cluster := range s.Clusters {
		for _, node := range cluster.Nodes {
			c.nodes[node.Name] = true
		}
	}
	return c
}

// line also puts its slices in the place of each machine that has any.
func (c *checker) line(l *Line) error {
	for _, list := range [...]*string{&l.NodeDown, &l.NodeSick, &l.Prolog, &l.Drain, &l.Resume, &l.Maintenance} {
		*list = c.sliced.Resolve(*list)
	}
	kind, count := l.kinds()
	if count != 1 {
		return errors.New("a line needs exactly one of the keys pieces, cancel, status, queue, update, drain, resume, maintenance, reserve, prolog, node_down, node_sick, fault and stop")
	}
	if math.IsNaN(l.At) {
		return errors.New(`the line has no "at"`)
	}
	for _, seconds := range []*float64{&l.At, &l.Limit, &l.For, &l.By, l.Begin, l.Deadline, l.Runtime} {
		if seconds != nil && math.Abs(*seconds) > MaxSeconds {
			return fmt.Errorf("%.0f s is too long: times count from the trace's zero, up to %.0f s", *seconds, MaxSeconds)
		}
	}
	switch {
	case l.Piece != nil && (kind != KindCancel || *l.Piece < 0 || *l.Piece > math.MaxInt32):
		return errors.New(`only a cancel takes "piece", which is an index from 0`)
	case kind == KindJob:
		return c.job(l)
	case l.Home != "":
		return errors.New(`only a job has a "home"`)
	case kind == KindUpkeep:
		return c.upkeep(l)
	case kind == KindReserve:
		return c.reserving(l)
	case kind == KindProlog:
		return c.prologs(l)
	case kind >= KindNodeDown && l.At < 0:
		return errors.New(`a failure, fault or stop needs an "at" of 0 or more`)
	case kind == KindFault && (l.How != "" || l.Forever):
		return errors.New(`only a node failure takes "how" and "forever"`)
	case kind >= KindNodeDown && kind != KindStop && l.For <= 0 && !l.Forever:
		return errors.New(`a failure or fault needs a "for" above 0`)
	case kind == KindNodeDown, kind == KindNodeSick:
		return c.nodeFailure(l)
	case kind == KindFault:
		return c.fault(l)
	}
	return nil
}

// fault also refuses what a group cannot come back from, since the run would never end.
func (c *checker) fault(l *Line) error {
	if err := CheckFault(l, c.site); err != nil {
		return err
	}
	alone := l.Who == Leader && len(c.site.Replicas(l.Group(c.site))) == 1
	if l.Fault == Wipe && (alone || l.Who == AllReplicas || l.Who == WholeCluster) {
		return fmt.Errorf("it wipes every disk of %s, which would then stay down until an operator stepped in", l.Target)
	}
	return nil
}

func (c *checker) job(l *Line) error {
	switch {
	case l.ID == "" || l.User == "":
		return errors.New(`a job needs an "id" and a "user"`)
	case l.Limit <= 0:
		return errors.New(`a job needs a "limit" above 0`)
	case l.Runtime == nil || *l.Runtime < 0:
		return errors.New(`a job needs a "runtime" of 0 or more`)
	case len(l.Pieces) == 0:
		return errors.New("a job needs at least one piece")
	case l.Home != "" && c.site.Facility(l.Home) == nil:
		return fmt.Errorf("the site file has no facility %.80q%s", l.Home, suggest.Hint(l.Home, c.site.ParentNames()))
	}
	return c.pieces(l.Pieces)
}

func (c *checker) pieces(pieces []Piece) error {
	for _, p := range pieces {
		if err := cmp.Or(oneOf("cluster", p.Cluster, c.clusters), c.pieces(p.Or)); err != nil {
			return err
		}
		if p.OnNodeLoss != "" && nodeLossOf(p.OnNodeLoss) < 0 {
			return oneOf("on_node_loss", p.OnNodeLoss, nodeLosses[1:])
		}
		if p.Nodes < 1 {
			return errors.New(`a piece needs "nodes" of 1 or more`)
		}
		if min(p.Limit, p.PrepareLimit) < 0 || max(p.Limit, p.PrepareLimit) > MaxSeconds {
			return fmt.Errorf(`a piece's "limit" and "prepare_limit" must be from 0 to %.0f s`, MaxSeconds)
		}
	}
	return nil
}

// CheckFault refuses a fault line whose kind, target or victims are unknown.
func CheckFault(l *Line, s *site.Site) error {
	if slices.Contains(s.ParentNames(), l.Target) && l.Who == OneAgent {
		return errors.New("the parent has no agents")
	}
	err := errors.Join(
		oneOf("fault", l.Fault, Faults),
		oneOf("target", l.Target, append(s.ParentNames(), s.ClusterNames()...)),
		oneOf("who", l.Who, Whos))
	if err == nil && l.Who == Follower && len(s.Replicas(l.Group(s))) < 2 {
		return fmt.Errorf("%s has one replica, and so no follower", l.Target)
	}
	return err
}

func oneOf(key, value string, known []string) error {
	if slices.Contains(known, value) {
		return nil
	}
	return fmt.Errorf("unknown %s %q%s", key, value, suggest.Hint(value, known))
}
