package site

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tutti/internal/text/hostlist"
)

var errDamagedRoster = errors.New("the roster has been edited or damaged")

// Follow renumbers a freshly parsed site so that all that is in the roster keeps
// its number, and what is new comes after. Nodes may be added, removed or given other attributes.
func (s *Site) Follow(r Roster) error {
	s.FirstHalfLife = r.FirstHalfLife
	if len(s.Clusters) < len(r.Clusters) {
		return fmt.Errorf("it had %d clusters and now has %d", len(r.Clusters), len(s.Clusters))
	}
	for i, was := range r.Clusters {
		c := s.Clusters[i]
		if c.Name != was.Name {
			return fmt.Errorf("cluster %d was %s and is now %s, but new clusters go last", i+1, was.Name, c.Name)
		}
		c.Added, c.Drains = len(was.Addresses) > 0, was.Drains
		if err := s.KeepAddresses(c.Group, was.Addresses); err != nil {
			return err
		}
		if err := c.follow(was); err != nil {
			return fmt.Errorf("the nodes or agents of %s have changed: %w", c.Name, err)
		}
	}
	for _, c := range s.Clusters[len(r.Clusters):] {
		c.Added, c.Layouts = true, []string{c.Layout()}
	}
	return s.followPlacements(r)
}

func (c *Cluster) follow(was ClusterRoster) error {
	if len(was.Layouts) == 0 {
		return errDamagedRoster
	}
	last := was.Layouts[len(was.Layouts)-1]
	c.Layouts = was.Layouts
	if c.Layout() == last {
		return nil
	}
	if (c.Slurm != nil) != (was.Nodes == "") {
		return errors.New("a cluster cannot change between Slurm and Tutti's own agents: add it again under a new name")
	}
	old, err := c.followNodes(was)
	if err == nil {
		err = c.followClasses(was, old)
	}
	if err == nil {
		err = cmp.Or(c.checkNaming(old), c.checkNaming(c.Nodes))
	}
	if err == nil {
		err = c.followAgents(was, len(old))
	}
	if err != nil {
		return err
	}
	for i := range old {
		old[i].Agent = c.Nodes[i].Agent
	}
	if layout(c.Classes[:len(was.Classes)], old) != last {
		return errDamagedRoster
	}
	if now := c.Layout(); now != last {
		c.Layouts = append(slices.Clip(c.Layouts), now)
		c.noteResliced(old)
	}
	return c.checkRelays()
}

// inOrder returns 0 to n-1, with those in first coming first, or nil if they repeat.
func inOrder(first []int, n int) []int {
	placed := make([]bool, n)
	for _, i := range first {
		if placed[i] {
			return nil
		}
		placed[i] = true
	}
	for i := range n {
		if !placed[i] {
			first = append(first, i)
		}
	}
	return first
}

// finder returns a function that gives the numbers of a host list's nodes.
func (c *Cluster) finder() func(list string) ([]int, error) {
	numbers := make(map[string]int, len(c.Nodes))
	for i, n := range c.Nodes {
		numbers[n.Name] = i
	}
	return func(list string) (found []int, _ error) {
		names, err := hostlist.Expand(list)
		if err != nil {
			return nil, errDamagedRoster
		}
		for _, name := range names {
			i, ok := numbers[name]
			if !ok {
				return nil, errDamagedRoster
			}
			found = append(found, i)
		}
		return found, nil
	}
}

// followNodes puts the roster's nodes first, those that the file lacks included. It returns
// them as the roster has them, but for their classes and agents.
func (c *Cluster) followNodes(was ClusterRoster) (old []Node, _ error) {
	names, err := hostlist.Expand(was.Nodes)
	if err != nil {
		return nil, errDamagedRoster
	}
	inFile := make(map[string]Node, len(c.Nodes))
	for _, n := range c.Nodes {
		inFile[n.Name] = n
	}
	nodes := make([]Node, 0, len(c.Nodes))
	for _, name := range names {
		n, stays := inFile[name]
		n.Name, n.Removed = name, !stays || c.Retired
		nodes, old = append(nodes, n), append(old, Node{Name: name})
		delete(inFile, name)
	}
	for _, n := range c.Nodes {
		if _, fresh := inFile[n.Name]; fresh {
			nodes = append(nodes, n)
		}
	}
	c.Nodes = nodes
	if was.Removed == "" {
		return old, nil
	}
	removed, err := c.finder()(was.Removed)
	if err != nil || len(removed) == 0 || slices.Max(removed) >= len(old) {
		return nil, errDamagedRoster
	}
	for _, i := range removed {
		old[i].Removed = true
	}
	return old, nil
}

// followClasses puts the roster's classes first, and gives the old nodes theirs. One that the
// file lacks stays with no nodes, because holds count by class.
func (c *Cluster) followClasses(was ClusterRoster, old []Node) error {
	var known []int
	find := c.finder()
	for number, class := range was.Classes {
		index := slices.IndexFunc(c.Classes, func(now Class) bool { return now.String() == class.Each })
		if index < 0 {
			index, c.Classes = len(c.Classes), append(c.Classes, parseClass(class.Each))
		}
		known = append(known, index)
		if class.Nodes == "" {
			continue
		}
		nodes, err := find(class.Nodes)
		if err != nil || len(nodes) == 0 || slices.Max(nodes) >= len(old) {
			return errDamagedRoster
		}
		for _, i := range nodes {
			old[i].Class = number
			if c.Nodes[i].Removed {
				c.Nodes[i].Class = index
			}
		}
	}
	if len(c.Classes) > MaxClasses {
		return fmt.Errorf("with those that it has had before, it would have more than %d kinds of node", MaxClasses)
	}
	order := inOrder(known, len(c.Classes))
	if order == nil {
		return errDamagedRoster
	}
	// The file had them in order of scarcity, so their new numbers are in that order too.
	c.scarcity = c.renumberClasses(order)
	return nil
}

// followAgents leaves each agent with the nodes that it had, so that none needs a
// restart, which would end the jobs on its simulated nodes. New nodes get new agents.
func (c *Cluster) followAgents(was ClusterRoster, known int) error {
	listed := c.division.listed
	if !listed && c.division.size != was.NodesPerAgent {
		return errors.New("nodes_per_agent cannot change")
	}
	find, inFile := c.finder(), c.Agents
	c.Agents = nil
	tableOf, naming := map[string]int{}, c.Naming()
	for _, n := range c.Nodes {
		if !n.Removed {
			tableOf[naming.Machine(n.Name)] = n.Agent
		}
	}
	table := func(node int) int { return tableOf[naming.Machine(c.Nodes[node].Name)] }
	// tables counts the old agents that are still listed. One whose nodes have all gone is not.
	tables := 0
	for i, list := range was.Agents {
		nodes, err := find(list)
		if err != nil || len(nodes) == 0 {
			return errDamagedRoster
		}
		c.Agents = append(c.Agents, Agent{Host: loopback})
		if slices.ContainsFunc(nodes, func(n int) bool { return table(n) != 0 }) {
			tables++
		}
		for _, n := range nodes {
			if listed && table(n) != 0 {
				if table(n) != tables {
					return fmt.Errorf("agent %d had %s, and must keep those that stay", i+1, list)
				}
				c.Agents[i].Host = inFile[tables-1].Host
			}
			c.give(n, i+1)
		}
	}
	if listed {
		return c.followListedAgents(inFile, tables, known)
	}
	fresh := c.machinesFrom(known)
	c.divide(known, cmp.Or(c.division.size, evenly(fresh, 1)))
	return c.nameHosts()
}

// followListedAgents takes the file's agents after the first so many, once the old ones have their nodes.
func (c *Cluster) followListedAgents(inFile []Agent, tables, known int) error {
	unlisted, had, naming := len(c.Agents)-tables, c.agentsByMachine(known), c.Naming()
	for _, agent := range inFile[tables:] {
		c.Agents = append(c.Agents, Agent{Host: agent.Host})
	}
	for i := known; i < len(c.Nodes); i++ {
		n := &c.Nodes[i]
		if agent := had[naming.Machine(n.Name)]; agent != 0 {
			c.give(i, agent)
			continue
		}
		if n.Agent <= tables {
			return fmt.Errorf("agent %d cannot take on %s: give new nodes a new [[cluster.agent]] table, after the others", n.Agent, n.Name)
		}
		c.give(i, n.Agent+unlisted)
	}
	return nil
}

// Vacant reports whether all of an agent's nodes have been removed.
func (c *Cluster) Vacant(agent int) bool { return !c.anyStays(c.Agents[agent-1].Nodes) }

func (c *Cluster) anyStays(nodes []int) bool {
	return slices.ContainsFunc(nodes, func(i int) bool { return !c.Nodes[i].Removed })
}
