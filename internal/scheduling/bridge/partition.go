package bridge

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/plan"
)

// A partition is where a piece asks to run.
type partition struct {
	Settings
	// cluster has only a name, and the scan's classes cut down to what a job may have of them here.
	cluster *site.Cluster
}

func (s *Scan) readPartitions(cluster string) map[string]*partition {
	all := map[string]*partition{"": {s.Settings, &site.Cluster{Name: cluster, Classes: s.allowedClasses("", s.Settings)}}}
	for _, name := range slices.Sorted(maps.Keys(s.Others)) {
		all[name] = &partition{s.Others[name], &site.Cluster{Name: cluster + "'s partition " + name, Classes: s.allowedClasses(name, s.Others[name])}}
	}
	return all
}

func (s *Scan) allowedClasses(partition string, settings Settings) []site.Class {
	classes := slices.Clone(s.Classes)
	for i := range classes {
		if !s.isIn(partition, i) || settings.MaxCPUs != 0 && classes[i].CPUs > settings.MaxCPUs {
			classes[i].Count = 0
		}
		if most := cmp.Or(settings.MaxMemory, settings.MaxMemoryPerCPU*int64(classes[i].CPUs)); most != 0 {
			classes[i].Memory = min(classes[i].Memory, most)
		}
	}
	return classes
}

func (s *Scan) isIn(partition string, class int) bool {
	return s.Members == nil || slices.Contains(s.Members[class], partition)
}

// partitionOf returns a piece's, as it is for its QOS. It has no nodes until a scan has covered it.
func (v *view) partitionOf(piece *tuttiv1.Piece) *partition {
	return cmp.Or(v.partitions[piece.Partition], unscanned).with(v.Leaves[strings.ToLower(piece.Qos)])
}

func (p *partition) with(leave Leave) *partition {
	if p == unscanned || leave == (Leave{}) {
		return p
	}
	wider := *p
	if leave.MaxLimit {
		wider.MaxLimit = 0
	}
	if leave.MinNodes {
		wider.MinNodes = 0
	}
	if leave.MaxNodes {
		wider.MaxNodes = 0
	}
	return &wider
}

var unscanned = &partition{cluster: &site.Cluster{}}

func (v *view) covers(spec *wire.Part) bool {
	return !v.Partial && !slices.ContainsFunc(spec.Pieces, func(piece *tuttiv1.Piece) bool { return v.partitionOf(piece) == unscanned })
}

// namedPartitions returns those that the next scan is to cover.
func (c *clerk) namedPartitions() (names []string) {
	add := func(spec *wire.Part) {
		for _, piece := range spec.Pieces {
			names = append(names, piece.Partition)
		}
	}
	for _, h := range c.book.inOrder() {
		add(h.row.Part)
	}
	for _, a := range c.line.asks {
		add(a.Part)
	}
	for _, p := range inOrder(c.line.probes) {
		names = append(names, p.job.Partition)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" })
}

// classesOf returns those that a piece can run on, whatever its owner's limits are.
func (v *view) classesOf(piece *tuttiv1.Piece) []int32 {
	c := v.partitionOf(piece).cluster
	return slices.DeleteFunc(c.Matching(piece), func(class int32) bool { return c.Classes[class].Count == 0 })
}

func (v *view) needs(spec *wire.Part) []plan.Need {
	needs := make([]plan.Need, len(spec.Pieces))
	for i, piece := range spec.Pieces {
		needs[i] = plan.Need{Nodes: v.least(piece), Classes: v.classesWithin(spec, piece)}
	}
	return needs
}

// least returns the fewest nodes that a piece can run on. A range begins at the partition's MinNodes, if it reaches that.
func (v *view) least(piece *tuttiv1.Piece) int32 {
	return max(piece.Nodes, min(piece.MaxNodes, int32(v.partitionOf(piece).MinNodes)))
}

// admitPieces says why a part's partitions would not start it. That is a Refusal if they never would.
func (v *view) admitPieces(spec *wire.Part) error {
	if !v.covers(spec) {
		return errors.New("Slurm has yet to describe its partition") //nolint:staticcheck // It is a name.
	}
	for _, piece := range spec.Pieces {
		if err := v.admitPiece(spec, piece); err != nil {
			return err
		}
	}
	return nil
}

// admit does the same for the accounting and the switches, once the partitions would.
func (v *view) admit(spec *wire.Part) error {
	if err := v.everWithinLimits(spec); err != nil && v.awaitsDatabase() {
		return fmt.Errorf("%s, and %w", err.Error(), errLeaveUnknown) // Its QOS may go before its partition's.
	} else if err != nil {
		return err
	} else if v.layouts(spec) == nil {
		return Refusal("Slurm's switches join too few of its nodes for one job")
	}
	return nil
}

func (v *view) admitPiece(spec *wire.Part, piece *tuttiv1.Piece) error {
	p := v.partitionOf(piece)
	switch {
	case len(p.Obstacles) > 0 && !slices.ContainsFunc(p.cluster.Classes, func(c site.Class) bool { return c.Count > 0 }):
		return Refusal(p.Obstacles[0])
	case len(p.Obstacles) > 0:
		return errors.New(p.Obstacles[0])
	}
	if err := v.withinBounds(spec, piece); err != nil {
		return err
	}
	beside := slices.DeleteFunc(slices.Clone(spec.Pieces), func(other *tuttiv1.Piece) bool { return other.Partition != piece.Partition })
	if beside[0] != piece {
		return nil
	}
	switch err := jobspec.FitOn(p.cluster, beside); {
	case err != nil && p.MaxCPUs != 0:
		return Refusal(fmt.Sprintf("%v, among those that MaxCPUsPerNode=%d lets a job have whole", err, p.MaxCPUs))
	case err != nil:
		return Refusal(err.Error())
	}
	return nil
}

// leastOfRanges returns the fewest nodes that any of a part's ranges may be given.
func (v *view) leastOfRanges(spec *wire.Part) (least int32) {
	for _, piece := range spec.Pieces {
		least = max(least, min(piece.MaxNodes, int32(v.partitionOf(piece).MinNodes)))
	}
	return least
}

// obstacleIn says what keeps the bridge from using a partition, or any if that is nil. It returns "" if nothing does.
func (v *view) obstacleIn(p *partition) string {
	if len(v.Obstacles) > 0 && v.Obstacles[0] != v.Closed {
		return v.Obstacles[0]
	}
	return cmp.Or(p, unscanned).Closed
}
