package jobspec

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/plan"
	"tutti/internal/text/suggest"
	"tutti/internal/text/units"
)

// checkFit refuses an option of one of so many pieces that could not run even on an idle site.
func checkFit(s *site.Site, option *tuttiv1.Piece, pieces int, hetjob, scripted bool) error {
	switch c := s.Cluster(option.Cluster); {
	case Remote(option):
		return nil // Only the parent knows what its partners offer.
	case c == nil:
		return unknownCluster(s, option)
	case c.Slurm != nil:
		return cmp.Or(checkSlurmWords(c, option), suitsBridge(c, pieces, hetjob))
	default:
		return cmp.Or(checkSlurmWords(c, option), Fits(c, option), CheckSized(c, option, scripted))
	}
}

func unknownCluster(s *site.Site, option *tuttiv1.Piece) error {
	return fmt.Errorf("unknown cluster %.80q%s", option.Cluster, suggest.Hint(option.Cluster, s.ClusterNames()))
}

// checkShared refuses pieces that each fit, if those of some cluster do not all at once.
func checkShared(s *site.Site, pieces []*tuttiv1.Piece) error {
	for i, piece := range pieces {
		same := func(other *tuttiv1.Piece) bool { return other.Cluster == piece.Cluster }
		if c := s.Cluster(piece.Cluster); c != nil && c.Slurm == nil && !slices.ContainsFunc(pieces[:i], same) && slices.ContainsFunc(pieces[i+1:], same) {
			if err := checkTogether(c, pieces); err != nil {
				return err
			}
		}
	}
	return nil
}

// Fits refuses a piece that could not run even on an idle cluster. Of the cluster,
// it reads only the name and the classes.
func Fits(c *site.Cluster, piece *tuttiv1.Piece) error {
	if c.Retired {
		return fmt.Errorf("%s has been retired", c.Name)
	}
	if need := c.Need(piece); countMeeting(c, &need) < int(piece.Nodes) {
		return shortfall(c, need, int(piece.Nodes))
	}
	return nil
}

func countMeeting(c *site.Cluster, need *site.Class) int {
	count := 0
	for i := range c.Classes {
		if c.Classes[i].Meets(need) {
			count += c.Classes[i].Count
		}
	}
	return count
}

// shortfall explains why a cluster has too few nodes that meet a need.
func shortfall(c *site.Cluster, need site.Class, nodes int) error {
	if err := beyondEveryNode(c, need); err != nil {
		return err
	}
	all := countMeeting(c, &site.Class{})
	if nodes > all {
		return fmt.Errorf("it asks for %d nodes, and %s has %d: %d too few", nodes, c.Name, all, nodes-all)
	}
	// Only the constraints that rule out some node are to blame.
	var blamed []string
	for _, one := range constraints(need) {
		if count := countMeeting(c, &one); count < all {
			blamed = append(blamed, fmt.Sprintf("%d with %s", count, one))
		}
	}
	have, detail := countMeeting(c, &need), ""
	if len(blamed) > 1 {
		detail = " (it has " + strings.Join(blamed, ", ") + ")"
	}
	return fmt.Errorf("it asks for %s with at least %s, and %s has %d: %d too few%s",
		units.Count(nodes, "node"), need, c.Name, have, nodes-have, detail)
}

// constraints splits a need into needs for one thing each.
func constraints(need site.Class) []site.Class {
	each := []site.Class{{CPUs: need.CPUs}, {Memory: need.Memory}, {GPUs: need.GPUs}, {GPUType: need.GPUType}, {Storage: need.Storage}, {Whole: need.Whole}}
	for i := range need.Features {
		each = append(each, site.Class{Features: need.Features[i : i+1]})
	}
	return each
}

// beyondEveryNode names a constraint that no node of the cluster meets.
func beyondEveryNode(c *site.Cluster, need site.Class) error {
	var most site.Class
	var gpuTypes []string
	for _, class := range c.Classes {
		most.CPUs, most.Memory = max(most.CPUs, class.CPUs), max(most.Memory, class.Memory)
		most.GPUs, most.Storage = max(most.GPUs, class.GPUs), max(most.Storage, class.Storage)
		most.Features = append(most.Features, class.Features...)
		if class.GPUType != "" {
			gpuTypes = append(gpuTypes, class.GPUType)
		}
	}
	unknown := func(what, word string, known []string) error {
		slices.Sort(known)
		return fmt.Errorf("no node of %s has the %s %.80q%s", c.Name, what, word, suggest.Hint(word, slices.Compact(known)))
	}
	tooMuch := func(asked site.Class, most any) error {
		return fmt.Errorf("it asks for %s on each node, and the most that a node of %s has is %v", asked, c.Name, most)
	}
	for _, feature := range need.Features {
		if !slices.Contains(most.Features, feature) {
			return unknown("feature", feature, most.Features)
		}
	}
	switch {
	case need.Whole && countMeeting(c, &site.Class{Whole: true}) == 0:
		return fmt.Errorf("%s offers its machines only as slices, for jobs that are not exclusive and say how many CPUs or GPUs, or how much memory, they need", c.Name)
	case need.GPUType != "" && !slices.Contains(gpuTypes, need.GPUType):
		return unknown("GPU type", need.GPUType, gpuTypes)
	case need.CPUs > most.CPUs:
		return tooMuch(site.Class{CPUs: need.CPUs}, most.CPUs)
	case need.Memory > most.Memory:
		return tooMuch(site.Class{Memory: need.Memory}, units.FormatSize(most.Memory))
	case need.GPUs > most.GPUs:
		return tooMuch(site.Class{GPUs: need.GPUs}, most.GPUs)
	case need.Storage > most.Storage:
		return tooMuch(site.Class{Storage: need.Storage}, units.FormatSize(most.Storage))
	}
	return nil
}

// checkTogether refuses pieces on one cluster that each fit, but not all at once.
func checkTogether(c *site.Cluster, pieces []*tuttiv1.Piece) error {
	var needs []plan.Need
	var numbers []string
	for i, piece := range pieces {
		if piece.Cluster == c.Name {
			needs = append(needs, plan.Need{Nodes: piece.Nodes, Classes: c.Matching(piece)})
			numbers = append(numbers, strconv.Itoa(i))
		}
	}
	fit := func(needs []plan.Need) bool {
		free := make([]int32, len(c.Classes))
		for i, class := range c.Classes {
			free[i] = int32(class.Count)
		}
		_, ok := plan.Assign(needs, free)
		return ok
	}
	if fit(needs) {
		return nil
	}
	// By Hall's theorem, a set that fails, and from which no piece can be spared,
	// asks for more nodes than suit any of its pieces.
	for i := len(needs) - 1; i >= 0; i-- {
		if rest := slices.Concat(needs[:i], needs[i+1:]); !fit(rest) {
			needs, numbers = rest, slices.Delete(numbers, i, i+1)
		}
	}
	asked, have := 0, 0
	for _, need := range needs {
		asked += int(need.Nodes)
	}
	for i, class := range c.Classes {
		if slices.ContainsFunc(needs, func(need plan.Need) bool { return slices.Contains(need.Classes, int32(i)) }) {
			have += class.Count
		}
	}
	return fmt.Errorf("pieces %s together ask for %d nodes, and %s has %d that suit them: %d too few",
		strings.Join(numbers, ", "), asked, c.Name, have, asked-have)
}
