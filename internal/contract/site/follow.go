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
// its number, and what is new comes after. It refuses any change but an addition.
func (s *Site) Follow(r Roster) error {
	if len(s.Clusters) < len(r.Clusters) {
		return fmt.Errorf("it had %d clusters and now has %d", len(r.Clusters), len(s.Clusters))
	}
	for i, was := range r.Clusters {
		c := s.Clusters[i]
		if c.Name != was.Name {
			return fmt.Errorf("cluster %d was %s and is now %s, but new clusters go last", i+1, was.Name, c.Name)
		}
		if c.Added = len(was.Addresses) > 0; c.Added && len(was.Addresses) != len(c.Replicas) {
			return fmt.Errorf("%s had %d replicas and now has %d", c.Name, len(was.Addresses), len(c.Replicas))
		}
		for j, address := range was.Addresses {
			c.Replicas[j].Address = cmp.Or(c.Replicas[j].Address, address)
		}
		if err := c.follow(was); err != nil {
			return fmt.Errorf("the nodes or agents of %s have changed: %w", c.Name, err)
		}
	}
	for _, c := range s.Clusters[len(r.Clusters):] {
		c.Added, c.Layouts = true, []string{c.Layout()}
	}
	return nil
}

func (c *Cluster) follow(was ClusterRoster) error {
	if len(was.Layouts) == 0 {
		return errDamagedRoster
	}
	last := was.Layouts[len(was.Layouts)-1]
	if c.Layouts = was.Layouts; c.Layout() == last {
		return nil
	}
	if (c.Slurm != nil) != (was.Nodes == "") {
		return errors.New("a cluster cannot change between Slurm and Tutti's own agents: add it again under a new name")
	}
	known, err := c.followNodes(was)
	if err == nil {
		err = c.followClasses(was)
	}
	if err == nil {
		err = c.followAgents(was, known)
	}
	if err != nil {
		return err
	}
	if layout(c.Classes[:len(was.Classes)], c.Nodes[:known]) != last {
		return errors.New("the old nodes' attributes or agents are not as they were")
	}
	if known < len(c.Nodes) {
		c.Layouts = append(slices.Clip(c.Layouts), c.Layout())
	}
	return nil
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
		if err != nil || len(names) == 0 {
			return nil, errDamagedRoster
		}
		for _, name := range names {
			i, ok := numbers[name]
			if !ok {
				return nil, fmt.Errorf("%s is gone, but a node cannot be removed: drain it instead", name)
			}
			found = append(found, i)
		}
		return found, nil
	}
}

// followNodes puts the roster's nodes first, and returns how many they are.
func (c *Cluster) followNodes(was ClusterRoster) (int, error) {
	known, err := c.finder()(was.Nodes)
	order := inOrder(known, len(c.Nodes))
	if err != nil || order == nil {
		return 0, cmp.Or(err, errDamagedRoster)
	}
	nodes := make([]Node, len(order))
	for to, from := range order {
		nodes[to] = c.Nodes[from]
	}
	c.Nodes = nodes
	return len(known), nil
}

func (c *Cluster) followClasses(was ClusterRoster) error {
	var known []int
	find := c.finder()
	for _, class := range was.Classes {
		nodes, err := find(class.Nodes)
		if err != nil {
			return err
		}
		for _, i := range nodes {
			if now := c.Classes[c.Nodes[i].Class].String(); now != class.Each {
				return fmt.Errorf("%s had %s, and now has %s", c.Nodes[i].Name, class.Each, now)
			}
		}
		known = append(known, c.Nodes[nodes[0]].Class)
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
	for i, list := range was.Agents {
		nodes, err := find(list)
		if err != nil {
			return err
		}
		c.Agents = append(c.Agents, Agent{})
		for _, n := range nodes {
			if listed && c.Nodes[n].Agent != i+1 {
				return fmt.Errorf("agent %d had %s, and must keep exactly those", i+1, list)
			}
			c.giveToLastAgent(n)
		}
	}
	if listed {
		return c.followListedAgents(inFile, known)
	}
	fresh := len(c.Nodes) - known
	c.divide(known, cmp.Or(c.division.size, evenly(fresh, 1)))
	return c.nameHosts()
}

// followListedAgents takes the file's agents, once the old ones have their nodes.
func (c *Cluster) followListedAgents(inFile []Agent, known int) error {
	old := len(c.Agents)
	c.Agents = append(c.Agents, make([]Agent, len(inFile)-old)...)
	for i, n := range c.Nodes[known:] {
		if n.Agent <= old {
			return fmt.Errorf("agent %d cannot take on %s: give new nodes a new [[cluster.agent]] table, after the others", n.Agent, n.Name)
		}
		c.Agents[n.Agent-1].Nodes = append(c.Agents[n.Agent-1].Nodes, known+i)
	}
	for i := range c.Agents {
		c.Agents[i].Host = inFile[i].Host
	}
	return nil
}
