package slurmcli

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/bridge"
)

var nodeFields = []string{"NodeList", "StateLong", "CPUs", "Memory", "Disk", "Gres", "features_act", "Reason", "NodeAddr"}

// membersField has a node's partitions, each after a comma, if a scan covers several.
const membersField = "members"

// gpuPattern matches "gpu:4" and "gpu:a100:4(S:0-1)" in a list of resources.
var gpuPattern = regexp.MustCompile(`(?:^|,)gpu:(?:([^:,(]+):)?(\d+)(?:$|[,(])`)

// AnyNodeOut implements bridge.Slurm.
func (c *Client) AnyNodeOut() (bool, error) {
	records, err := c.list("sinfo", nodeFields, "--Node", "--all")
	all := &bridge.Scan{}
	addNodes(all, records, nil, 0)
	return slices.ContainsFunc(all.Nodes, bridge.Node.Out), err
}

// addNodes fills in a scan's nodes and classes, and returns the nodes' places by name. Slurm does not say
// which job blocks a node, so that lasts until the last end of all that run.
func addNodes(s *bridge.Scan, records []record, overheads map[string]overhead, lastEnd core.Time) map[string]int32 {
	places, classes := make(map[string]int32, len(records)), map[string]int{}
	var kinds []site.Class
	for _, r := range records {
		kept := overheads[r["NodeList"]]
		likeness := fmt.Sprintln(r["CPUs"], r["Memory"], r["Disk"], r["Gres"], r["features_act"], r[membersField], kept)
		class, known := classes[likeness]
		if !known {
			class, classes[likeness], kinds = len(kinds), len(kinds), append(kinds, readClass(r, kept))
		}
		kinds[class].Count++
		node := bridge.Node{Name: r["NodeList"], Class: class}
		// A mark follows the state. A star says that the node does not respond.
		switch state := strings.TrimRight(r["StateLong"], "*~#!%$@^-+?"); {
		case strings.HasPrefix(state, "drain"), strings.HasPrefix(state, "fail"):
			node.Drained, node.Reason = true, r["Reason"]
		case strings.Contains(r["StateLong"], "*"), slices.Contains(downStates, state):
			node.Down, node.Unheard = true, state == "unknown" && !strings.Contains(r["StateLong"], "*")
		case state == "degraded", strings.Contains(r["StateLong"], "?"):
			node.Blocked = core.Never // It is in service, but no piece can have it whole.
		case state == "blocked":
			node.Blocked = lastEnd
		case !slices.Contains(usableStates, state):
			node.Drained, node.Reason = true, fmt.Sprintf("Slurm shows a node as %q, which Tutti does not know, so no piece gets it", state)
			warn(s, node.Reason)
		}
		places[node.Name], s.Nodes = int32(len(s.Nodes)), append(s.Nodes, node)
	}
	var moved []int
	s.Classes, moved = site.ByScarcity(kinds)
	if s.Others != nil {
		s.Members = make([][]string, len(kinds))
	}
	for i := range s.Nodes {
		class := moved[s.Nodes[i].Class]
		if s.Nodes[i].Class = class; s.Others != nil && s.Members[class] == nil {
			s.Members[class] = strings.Split(records[i][membersField], ",")[1:]
		}
	}
	return places
}

var (
	usableStates = []string{"idle", "allocated", "mixed", "completing", "planned", "reserved", "maint"}
	downStates   = []string{"down", "unknown", "future", "inval", "reboot", "perfctrs"}
)

// warn adds a warning to a scan, once.
func warn(s *bridge.Scan, warning string) {
	if !slices.Contains(s.Warnings, warning) {
		s.Warnings = append(s.Warnings, warning)
	}
}

// readClass returns what a job can have of a node.
func readClass(r record, kept overhead) site.Class {
	class := site.Class{
		CPUs: int(r.number("CPUs") - kept.cpus), Memory: (r.number("Memory") - kept.mebibytes) * mebibyte, Storage: r.number("Disk") * mebibyte,
	}
	for resource := range strings.SplitSeq(r.text("Gres"), ",") {
		if match := gpuPattern.FindStringSubmatch(resource); match != nil {
			count, _ := strconv.Atoi(match[2])
			if class.GPUs == 0 {
				class.GPUType = match[1]
			} else if class.GPUType != match[1] {
				class.GPUType = ""
			}
			class.GPUs += count
		}
	}
	if features := r.text("features_act"); features != "" {
		class.Features = slices.Sorted(strings.SplitSeq(features, ","))
	}
	return class
}
