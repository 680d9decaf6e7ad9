package site

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tutti/internal/text/hostlist"
	"tutti/internal/text/tomlfile"
)

const (
	// blockNodes is the most nodes that an agent gets unless the file says otherwise.
	blockNodes = 2500
	loopback   = "127.0.0.1"
	maxDevices = 1 << 20
)

func (r *reader) cluster(t tomlfile.Table, group int) *Cluster {
	t.Allow(append([]string{"name", "replicas", "nodes", "nodes_per_agent", "agent_host", "agents_per_relay", "agent", "slurm", "retired"}, programKeys...)...)
	t.Require("name")
	c := &Cluster{Name: readName(t, "name"), Group: group, Replicas: r.replicas(t), Programs: readPrograms(t)}
	// Names end up in paths and certificates, where case may not count.
	folded := strings.ToLower(c.Name)
	if folded == ParentName {
		t.Fail("name", "a cluster cannot be named %q, which is the name of the scheduler above the clusters", c.Name)
	}
	if r.clusters[folded] {
		t.Fail("name", "there is already a cluster named %q", c.Name)
	}
	r.clusters[folded] = true
	if t.Has("slurm") {
		if t.Bool("retired") {
			t.Fail("retired", "a cluster that keeps its own Slurm cannot be retired yet")
		}
		c.Slurm = readSlurm(t)
		return c
	}
	for _, kind := range t.Tables("nodes") {
		r.addNodes(kind, c)
	}
	if len(c.Nodes) == 0 {
		t.Fail("nodes", "the cluster %q needs a [[cluster.nodes]] table, or a [cluster.slurm] table if it keeps its own Slurm", c.Name)
	}
	if t.Err() != nil {
		return c
	}
	c.orderClasses()
	if t.Has("agent") {
		r.listedAgents(t, c)
	} else {
		c.blockAgents(t)
	}
	c.readRelays(t)
	if t.Bool("retired") {
		c.retire()
	}
	return c
}

func (c *Cluster) retire() {
	c.Retired, c.division.listed, c.division.host = true, false, cmp.Or(c.division.host, loopback)
	for i := range c.Nodes {
		c.Nodes[i].Removed = true
	}
	for i := range c.Classes {
		c.Classes[i].Count = 0
	}
}

func readClass(t tomlfile.Table) Class {
	class := Class{
		CPUs: t.Int("cpus", 1, maxDevices), Memory: t.Size("memory"), GPUs: t.Int("gpus", 0, maxDevices),
		GPUType: readName(t, "gpu_type"), Storage: t.Size("storage"), Features: t.Words("features"),
	}
	if class.Memory == 0 {
		t.Fail("memory", "memory must be more than zero")
	}
	if class.GPUType != "" && class.GPUs == 0 {
		t.Fail("gpu_type", "gpu_type needs gpus, the number of GPUs in each node")
	}
	for _, feature := range class.Features {
		checkName(t, "features", feature)
	}
	slices.Sort(class.Features)
	class.Features = slices.Compact(class.Features)
	return class
}

func (r *reader) addNodes(t tomlfile.Table, c *Cluster) {
	t.Allow("names", "cpus", "memory", "gpus", "gpu_type", "storage", "features", "slices")
	t.Require("names", "cpus", "memory")
	class, names := slice(t, readClass(t), readHosts(t, "names"))
	r.size += len(names)
	if r.size > MaxNodes {
		t.Fail("names", "the site has more than %d nodes", MaxNodes)
	}
	index := slices.IndexFunc(c.Classes, func(other Class) bool {
		return other.Slices == class.Slices && other.Meets(&class) && class.Meets(&other)
	})
	if index < 0 && len(c.Classes) == MaxClasses {
		t.Fail("names", "the cluster %q has more than %d kinds of node", c.Name, MaxClasses)
	}
	if t.Err() != nil {
		return
	}
	if index < 0 {
		index, c.Classes = len(c.Classes), append(c.Classes, class)
	}
	c.Classes[index].Count += len(names)
	c.Nodes = slices.Grow(c.Nodes, len(names))
	for _, name := range names {
		if machine, number := hostlist.Naming(class.Slices > 0).CutSlice(name); number <= 1 {
			if other, taken := r.nodes[machine]; taken {
				t.Fail("names", "the node %q is already in the cluster %q", machine, other.cluster.Name)
				return
			}
			r.nodes[machine] = nodePlace{c, len(c.Nodes)}
		}
		c.Nodes = append(c.Nodes, Node{Name: name, Class: index})
	}
}

func readHosts(t tomlfile.Table, key string) []string {
	list := t.Text(key)
	if t.Err() != nil {
		return nil
	}
	names, err := hostlist.Expand(list)
	if err != nil {
		t.Fail(key, "%v", err)
	} else if len(names) == 0 {
		t.Fail(key, "%s is empty", key)
	}
	return names
}

// A division says how the site file gives nodes to agents.
type division struct {
	listed bool
	// size and host are nodes_per_agent, or zero, and agent_host.
	size int
	host string
}

// blockAgents gives each agent a run of consecutive nodes. By default there are
// at least two, so that losing one agent does not lose the cluster.
func (c *Cluster) blockAgents(t tomlfile.Table) {
	c.division = division{size: t.Int("nodes_per_agent", 1, MaxNodes), host: readHost(t, "agent_host")}
	c.divide(0, cmp.Or(c.division.size, evenly(c.machinesFrom(0), 2)))
	if err := c.nameHosts(); err != nil {
		t.Fail("agent_host", "%v", err)
	}
}

// evenly returns the size of block that divides nodes among at least so many agents.
func evenly(nodes, agents int) int {
	agents = max(agents, (nodes+blockNodes-1)/blockNodes)
	return (nodes + agents - 1) / agents
}

// divide gives the nodes from first on to their machines' agents, or to new ones of size machines each.
func (c *Cluster) divide(first, size int) {
	known, naming, machines := c.agentsByMachine(first), c.Naming(), 0
	for i := first; i < len(c.Nodes); i++ {
		machine, number := naming.CutSlice(c.Nodes[i].Name)
		if known[machine] == 0 && number <= 1 {
			if machines%size == 0 {
				c.Agents = append(c.Agents, Agent{})
			}
			machines++
		}
		c.give(i, cmp.Or(known[machine], len(c.Agents)))
	}
}

func (c *Cluster) nameHosts() (err error) {
	naming := c.Naming()
	for i := 0; i < len(c.Agents) && err == nil; i++ {
		c.Agents[i].Host, err = hostOf(c.division.host, naming.Machine(c.Nodes[c.Agents[i].Nodes[0]].Name))
	}
	return err
}

func (r *reader) listedAgents(t tomlfile.Table, c *Cluster) {
	c.division.listed = true
	for _, key := range []string{"nodes_per_agent", "agent_host"} {
		if t.Has(key) {
			t.Fail(key, "%s cannot be used together with [[cluster.agent]] tables", key)
		}
	}
	for _, agent := range t.Tables("agent") {
		agent.Allow("nodes", "host")
		agent.Require("nodes")
		names := readHosts(agent, "nodes")
		if t.Err() != nil {
			return
		}
		host, err := hostOf(readHost(agent, "host"), names[0])
		if err != nil {
			agent.Fail("host", "%v", err)
		}
		c.Agents = append(c.Agents, Agent{Host: host})
		for _, name := range names {
			switch place := r.nodes[name]; {
			case place.cluster != c:
				agent.Fail("nodes", "the cluster %q has no node %q", c.Name, name)
			case c.Nodes[place.index].Agent != 0:
				agent.Fail("nodes", "the node %q already has an agent", name)
			default:
				for i := range c.slicesOf(place.index) {
					c.give(place.index+i, len(c.Agents))
				}
			}
		}
		slices.Sort(c.Agents[len(c.Agents)-1].Nodes)
	}
	if i := slices.IndexFunc(c.Nodes, func(n Node) bool { return n.Agent == 0 }); i >= 0 {
		t.Fail("agent", "the node %q is in no [[cluster.agent]] table", c.Nodes[i].Name)
	}
}

func (c *Cluster) give(node, number int) {
	agent := &c.Agents[number-1]
	agent.Nodes = append(agent.Nodes, node)
	c.Nodes[node].Agent = number
}

func readHost(t tomlfile.Table, key string) string {
	if !t.Has(key) {
		return loopback
	}
	return t.Word(key)
}

// hostOf returns an agent's host. In the pattern, "{node}" stands for its first node.
func hostOf(pattern, firstNode string) (string, error) {
	host := strings.ReplaceAll(pattern, "{node}", firstNode)
	if !validHost(host) {
		return "", fmt.Errorf("%.80q is not a host name or an IP address that others can dial", host)
	}
	return host, nil
}
