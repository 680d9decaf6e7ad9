package sbatch

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
)

// mostSizes bounds the alternatives that a list or a stepped range of nodes comes to on one cluster.
const mostSizes = 8

// A placement is one of the ways in which a part may run.
type placement struct {
	*tuttiv1.Piece
	choice
}

// sizes returns the placements that --nodes allows where the least of them fits, largest first.
// As in Slurm, a job gets as many nodes as it can without starting later.
func (least placement) sizes(cluster *site.Cluster) []placement {
	a := &least.ask
	if a.widest <= int64(least.Nodes) {
		return []placement{least}
	}
	if len(a.nodes) == 1 && a.nodes[0].step == 1 {
		least.MaxNodes = int32(a.widest)
		return []placement{least}
	}
	var larger []placement
	for n := a.allowedFrom(int64(least.Nodes) + 1); n <= a.widest; n = a.allowedFrom(n + 1) {
		piece := a.on(n)
		piece.Cluster = least.Cluster
		if jobspec.Fits(cluster, piece) != nil {
			break
		}
		larger = append(larger, placement{piece, least.choice})
	}
	slices.Reverse(larger)
	return append(larger[:min(len(larger), mostSizes-1)], least)
}

// distinct drops the placements that repeat an earlier one.
func distinct(placements []placement) (kept []placement) {
	for _, p := range placements {
		if !slices.ContainsFunc(kept, func(other placement) bool { return proto.Equal(other.Piece, p.Piece) }) {
			kept = append(kept, p)
		}
	}
	return kept
}

// trim drops the last placements of the parts that have most, until the job is within the limits.
func (r *reader) trim(parts [][]placement) {
	dropped := 0
	for {
		most, combinations := 0, 1
		for i, options := range parts {
			combinations = min(combinations*len(options), jobspec.MaxCombinations+1)
			if len(options) >= len(parts[most]) {
				most = i
			}
		}
		if combinations <= jobspec.MaxCombinations && len(parts[most]) <= 1+jobspec.MaxAlternatives {
			break
		}
		parts[most], dropped = parts[most][:len(parts[most])-1], dropped+1
	}
	if dropped > 0 {
		r.warn("", "a part may have %d alternatives and a job %d combinations of them, so the last %d are left out",
			jobspec.MaxAlternatives, jobspec.MaxCombinations, dropped)
	}
}

// alternative returns a placement's piece, with the changes from the variables of the part's first.
// In a hetjob, group is the part's number, and otherwise it is negative.
func alternative(piece *tuttiv1.Piece, first, own []string, group int) *tuttiv1.Piece {
	var changes []string
	for _, entry := range first {
		if name, _, _ := strings.Cut(entry, "="); jobenv.Value(own, name) == "" {
			changes = append(changes, name)
		}
	}
	for _, entry := range own {
		if !slices.Contains(first, entry) {
			changes = append(changes, entry)
		}
	}
	for i := range changes {
		if group >= 0 {
			changes = append(changes, jobenv.InGroup(changes[i], group))
		}
	}
	if changes != nil {
		piece.Script = &tuttiv1.Script{Env: changes}
	}
	return piece
}
