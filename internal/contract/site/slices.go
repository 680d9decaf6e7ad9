package site

import (
	"cmp"
	"fmt"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/text/hostlist"
	"tutti/internal/text/tomlfile"
)

// A machine may be offered as equal slices, each of which is a node.
//  1. A machine's slices are of one class, which has no whole machine, and have one agent.
//  2. A piece gets slices only if it says how much it needs, or if no whole machine suits it.
//  3. In a cluster that has ever had slices, no whole machine has ever been named like one. In any other, names mean nothing.

// maxSlices bounds those of one machine.
const maxSlices = 1024

// A slice's memory and storage are rounded down to this.
const mebibyte = 1 << 20

// slice turns a table's machines into its nodes.
func slice(t tomlfile.Table, machine Class, machines []string) (Class, []string) {
	n := t.Int("slices", 1, maxSlices)
	switch {
	case n < 2 || t.Err() != nil:
		return machine, machines
	case machine.CPUs%n != 0 || machine.GPUs%n != 0 || machine.Memory < int64(n)*mebibyte:
		t.Fail("slices", "a machine with %s does not divide into %d equal slices", machine, n)
	case len(machines)*n > MaxNodes:
		t.Fail("slices", "each slice is a node, so the site has more than %d", MaxNodes)
	case slices.ContainsFunc(machines, func(name string) bool { return len(hostlist.Slice(name, n)) > hostlist.MaxName }):
		t.Fail("names", "the name of a slice would be longer than %d characters", hostlist.MaxName)
	}
	if t.Err() != nil {
		return machine, nil
	}
	names := make([]string, len(machines)*n)
	for i := range names {
		names[i] = hostlist.Slice(machines[i/n], i%n+1)
	}
	each := machine
	each.Slices, each.CPUs, each.GPUs = n, machine.CPUs/n, machine.GPUs/n
	each.Memory, each.Storage = machine.Memory/int64(n)/mebibyte*mebibyte, machine.Storage/int64(n)/mebibyte*mebibyte
	return each, names
}

// Naming says how the names of the cluster's nodes are read.
func (c *Cluster) Naming() hostlist.Naming { return hostlist.Naming(c.HasSlices()) }

// checkNaming keeps rule 3 among some of the nodes that a cluster has or had.
func (c *Cluster) checkNaming(nodes []Node) error {
	naming := c.Naming()
	for _, n := range nodes {
		if c.Classes[n.Class].Slices == 0 && naming.Machine(n.Name) != n.Name {
			return fmt.Errorf("%q is how a slice is named, so %s cannot have both such a machine and slices, even in turn", n.Name, c.Name)
		}
	}
	return nil
}

// checkSliceNames also sees that no machine is named like a slice of another cluster.
func (r *reader) checkSliceNames(top tomlfile.Table, s *Site) {
	if !slices.ContainsFunc(s.Clusters, (*Cluster).HasSlices) {
		return
	}
	for _, c := range s.Clusters {
		if err := c.checkNaming(c.Nodes); err != nil {
			top.Fail("cluster", "%v", err)
		}
		for _, n := range c.Nodes {
			if other, taken := r.nodes[n.Name]; taken && other.cluster != c {
				top.Fail("cluster", "the slice %q is already in the cluster %q, as a machine", n.Name, other.cluster.Name)
			}
		}
	}
}

// SliceOf returns a node's number among its machine's slices, and their class. The number is
// zero for a whole machine. For an agent, the node must be one of its own.
func (c *Cluster) SliceOf(node int) (number int, class *Class) {
	if !c.HasSlices() {
		return 0, nil
	}
	name, index := "", 0
	if e := c.excerpt; e != nil {
		i, _ := slices.BinarySearch(e.own.Nodes, node)
		name, index = e.names[i], e.classes[i]
	} else {
		name, index = c.Nodes[node].Name, c.Nodes[node].Class
	}
	if class = &c.Classes[index]; class.Slices > 0 {
		_, number = hostlist.WithSlices.CutSlice(name)
	}
	return number, class
}

// HasSlices reports whether any of the cluster's classes is of slices.
func (c *Cluster) HasSlices() bool {
	for i := range c.Classes {
		if c.Classes[i].Slices > 0 {
			return true
		}
	}
	return false
}

// Sliced returns the slices of all the site's machines.
func (s *Site) Sliced() hostlist.Sliced {
	sliced := hostlist.Sliced{}
	for _, c := range s.Clusters {
		for _, n := range c.Nodes {
			if c.Classes[n.Class].Slices > 0 && !n.Removed {
				sliced.Add(n.Name)
			}
		}
	}
	return sliced
}

// Sized reports whether a piece says how much of a machine it needs.
func Sized(piece *tuttiv1.Piece) bool {
	return piece.GetCpus() > 0 || piece.GetMemory() > 0 || piece.GetGpus() > 0
}

// Need is the package's, with what follows from the cluster's having slices.
func (c *Cluster) Need(piece *tuttiv1.Piece) Class {
	need := Need(piece)
	if !c.HasSlices() {
		need.Whole = false
	} else if !need.Whole && !Sized(piece) {
		need.Whole = slices.ContainsFunc(c.Classes, func(class Class) bool { return class.Slices == 0 && class.Meets(&need) })
	}
	return need
}

// Portion is how much of a machine each of the class's nodes is, and is charged as.
func (c *Class) Portion() float64 { return 1 / float64(max(1, c.Slices)) }

// Portion is that of the nodes which a piece takes first.
func (c *Cluster) Portion(piece *tuttiv1.Piece) float64 {
	if c.HasSlices() {
		if classes := c.Matching(piece); classes != nil {
			return c.Classes[classes[0]].Portion()
		}
	}
	return 1
}

// Machines returns how many some pieces come to, on the nodes which they take first.
func (c *Cluster) Machines(pieces []*tuttiv1.Piece) (machines float64) {
	for _, piece := range pieces {
		machines += float64(piece.Nodes) * c.Portion(piece)
	}
	return machines
}

// MeanPortion is that of all the cluster's nodes.
func (c *Cluster) MeanPortion() float64 {
	if !c.HasSlices() {
		return 1
	}
	var machines float64
	for i := range c.Classes {
		machines += float64(c.Classes[i].Count) * c.Classes[i].Portion()
	}
	return machines / float64(c.Size())
}

// bySize puts slices before whole machines, and smaller ones first. A machine that has no more than some slice counts as one.
func (c *Cluster) bySize(a, b *Class) int {
	size := func(class *Class) []int64 {
		if slices.ContainsFunc(c.Classes, func(other Class) bool { return other.Slices > 0 && other.Meets(class) }) {
			return []int64{0, int64(class.GPUs), int64(class.CPUs), class.Memory}
		}
		return []int64{1}
	}
	return slices.Compare(size(a), size(b))
}

// machinesFrom counts those of the nodes from one on.
func (c *Cluster) machinesFrom(first int) (machines int) {
	naming := c.Naming()
	for _, n := range c.Nodes[first:] {
		if _, number := naming.CutSlice(n.Name); number <= 1 {
			machines++
		}
	}
	return machines
}

// agentsByMachine returns those of the cluster's first so many nodes. A machine keeps its agent when its slices change.
func (c *Cluster) agentsByMachine(nodes int) map[string]int {
	agents, naming := map[string]int{}, c.Naming()
	for _, n := range c.Nodes[:nodes] {
		agents[naming.Machine(n.Name)] = n.Agent
	}
	return agents
}

// noteResliced has drains outlast a change of their machines' slices. Old has the nodes as they were.
func (c *Cluster) noteResliced(old []Node) {
	if !c.HasSlices() {
		return
	}
	was, known := map[string]int{}, map[string]bool{}
	for _, n := range old {
		machine := hostlist.WithSlices.Machine(n.Name)
		if known[machine] = true; !n.Removed {
			was[machine]++
		}
	}
	var machines []string
	for i, n := range c.Nodes {
		if machine, number := hostlist.WithSlices.CutSlice(n.Name); number <= 1 && !n.Removed && known[machine] && was[machine] != c.slicesOf(i) {
			machines = append(machines, machine)
		}
	}
	if machines != nil {
		c.Drains = append(slices.Clip(c.Drains), Drain{Nodes: hostlist.Compress(machines), Layouts: len(c.Layouts)})
	}
}

// slicesOf returns how many nodes the machine of one of them is.
func (c *Cluster) slicesOf(node int) int { return cmp.Or(c.Classes[c.Nodes[node].Class].Slices, 1) }
