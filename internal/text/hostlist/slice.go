package hostlist

import (
	"strconv"
	"strings"
)

// sliceMark stands between a machine's name and the number of one of its slices. MPI libraries take no other sign in a host's name.
const sliceMark = "-slice"

// Slice names one of a machine's slices, which count from 1.
func Slice(machine string, number int) string { return machine + sliceMark + strconv.Itoa(number) }

// A Naming says whether some nodes may be slices. Where none is, a whole machine may be named like one.
type Naming bool

// WithSlices is the naming of a cluster that has any.
const WithSlices Naming = true

// CutSlice is the inverse of [Slice]. The number is zero for a whole machine.
func (n Naming) CutSlice(node string) (machine string, number int) {
	if n != WithSlices {
		return node, 0
	}
	stem := strings.TrimRightFunc(node, isDigit)
	if machine, marked := strings.CutSuffix(stem, sliceMark); marked {
		if number, err := strconv.Atoi(node[len(stem):]); err == nil && number > 0 {
			return machine, number
		}
	}
	return node, 0
}

// Machine names the machine that a node is, or is a slice of.
func (n Naming) Machine(node string) string {
	machine, _ := n.CutSlice(node)
	return machine
}

// Machines lists those of some nodes, once each.
func (n Naming) Machines(nodes []string) (machines []string) {
	seen := map[string]bool{}
	for _, node := range nodes {
		if machine := n.Machine(node); !seen[machine] {
			seen[machine], machines = true, append(machines, machine)
		}
	}
	return machines
}

// ForScript rewrites a job's list so that its first slice on each machine has that machine's
// name, which programs can dial. Its other slices there keep their own, so no name repeats.
func (n Naming) ForScript(list string) string {
	if n != WithSlices || !strings.Contains(list, sliceMark) {
		return list
	}
	nodes, _ := Expand(list) // Compress wrote it.
	seen := map[string]bool{}
	for i, node := range nodes {
		if machine := n.Machine(node); !seen[machine] {
			seen[machine], nodes[i] = true, machine
		}
	}
	return Compress(nodes)
}

// Sliced has the slices of each machine that has any.
type Sliced map[string][]string

// Add takes note of a node.
func (s Sliced) Add(node string) {
	if machine, number := WithSlices.CutSlice(node); number > 0 {
		s[machine] = append(s[machine], node)
	}
}

// Resolve puts its slices in the place of each such machine in a list. A bad list stays as it is.
func (s Sliced) Resolve(list string) string {
	if len(s) == 0 {
		return list
	}
	names, err := Expand(list)
	if err != nil || names == nil {
		return list
	}
	var nodes []string
	for _, name := range names {
		if s[name] == nil {
			nodes = append(nodes, name)
		}
		nodes = append(nodes, s[name]...)
	}
	return Compress(nodes)
}
