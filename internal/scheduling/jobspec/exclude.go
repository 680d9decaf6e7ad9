package jobspec

import (
	"errors"
	"fmt"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/text/hostlist"
)

const (
	// maxExcluded bounds the excluded nodes that suit a job, since it may keep as many idle while it waits.
	maxExcluded = 128
	// maxExcludedNames bounds the whole list.
	maxExcludedNames = 1024
)

func checkExcluded(s *site.Site, spec *tuttiv1.JobSpec) error {
	for piece := range EveryOption(spec.Pieces) {
		switch c := s.Cluster(piece.Cluster); {
		case piece.Exclude == "":
		case parentPlans(spec) || spec.ForParent || spec.StageDir != "" || c != nil && c.Slurm != nil || piece.OnNodeLoss == tuttiv1.NodeLoss_NODE_LOSS_REPLACE:
			return errors.New("only an ordinary job of one size on one cluster can exclude nodes, since a workflow, hetjob, choice, booking, urgent job, " +
				"reservation or replacement is promised nodes by count: ask for a feature, or have an admin drain a bad node")
		case c != nil:
			return checkLeft(s, c, piece)
		}
	}
	return nil
}

// checkLeft refuses a list that names what the site lacks, or takes too many of a cluster's nodes from a piece.
func checkLeft(s *site.Site, own *site.Cluster, piece *tuttiv1.Piece) error {
	names, err := hostlist.ExpandUpTo(piece.Exclude, maxExcludedNames)
	if err != nil {
		return fmt.Errorf("the excluded nodes: %w", err)
	}
	found := make(map[string]bool, len(names))
	for _, name := range names {
		found[name] = false
	}
	listed := func(name string) bool {
		_, is := found[name]
		if is {
			found[name] = true
		}
		return is
	}
	need, lost := own.Need(piece), 0
	for _, c := range s.Clusters {
		naming := c.Naming()
		for _, n := range c.Nodes {
			node, machine := listed(n.Name), listed(naming.Machine(n.Name))
			if (node || machine) && c.Name == own.Name && !n.Removed && c.Classes[n.Class].Meets(&need) {
				lost++
			}
		}
	}
	switch unknown, left := slices.IndexFunc(names, func(name string) bool { return !found[name] }), countMeeting(own, &need)-lost; {
	case unknown >= 0:
		return fmt.Errorf("it excludes %q, and the site has no such node", names[unknown])
	case lost > maxExcluded:
		return fmt.Errorf("it excludes %d nodes that suit it, over the limit of %d: ask for a feature instead", lost, maxExcluded)
	case left < int(piece.Nodes):
		return fmt.Errorf("it asks for %d of the nodes of %s, and excludes all but %d of those that suit it", piece.Nodes, own.Name, left)
	}
	return nil
}
