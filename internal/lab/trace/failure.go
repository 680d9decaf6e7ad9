package trace

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/text/hostlist"
)

// Die is the end of a machine that says nothing and closes no connection. Its runs
// end with it, and it boots when it returns.
const Die = "die"

// Launch is the sickness of a node that answers, and on which every launch fails.
const Launch = "launch"

// Silences lists the ways in which a node's machine can fail without a word.
var Silences = []string{Die, Isolate, Pause}

// StrikesProcesses reports whether the line is a process fault or a silent node failure.
func (l *Line) StrikesProcesses() bool { return l.Fault != "" || l.NodeDown != "" && l.How != "" }

// Agents returns those that stand for the failed nodes, in order. The line must have
// been checked against the site.
func (l *Line) Agents(s *site.Site) (agents []core.Addr) {
	names, _ := hostlist.Expand(l.NodeDown)
	slices.Sort(names)
	for _, cluster := range s.Clusters {
		numbers := map[int]bool{}
		for _, node := range cluster.Nodes {
			if _, failed := slices.BinarySearch(names, node.Name); failed {
				numbers[node.Agent] = true
			}
		}
		for _, number := range slices.Sorted(maps.Keys(numbers)) {
			agents = append(agents, core.Addr{Peer: core.Peer{Group: cluster.Group, Agent: number}})
		}
	}
	return agents
}

func (c *checker) nodeFailure(l *Line) error {
	switch err := c.hosts(l.NodeDown + l.NodeSick); {
	case err != nil:
		return err
	case l.NodeSick != "" && l.Forever:
		return errors.New(`a sick node needs a "for"`)
	case l.NodeSick != "":
		return oneOf("how", l.How, Sicknesses)
	case l.Forever && (l.How == Isolate || l.How == Pause):
		return fmt.Errorf(`a machine that is silent for ever is one that died: write "how":%q`, Die)
	case l.Forever && l.For != 0:
		return errors.New(`a node failure has "for" or "forever", not both`)
	case l.How != "":
		return oneOf("how", l.How, Silences)
	}
	return nil
}
