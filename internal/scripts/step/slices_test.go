package step

import (
	"strings"
	"testing"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

func TestEachTaskIsToldGPUsOfItsOwnSlice(t *testing.T) {
	g := &Group{layout: &wire.Layout{
		Order:  &wire.StartShare{Task: &wire.Task{}, Setting: &wire.Setting{WithSlices: true, Gpus: 2}},
		Roster: &wire.Roster{Nodes: "g1-slice[1-2],g2-slice1", Cpus: []int32{1, 1, 1}, Endpoint: []int32{0, 0, 1}, Endpoints: []*wire.Endpoint{{}, {}}},
	}}
	g.readNames()
	for _, c := range []struct{ caller, name, list, want string }{
		{"g1", "CUDA", "0,1", "0,1 2,3 0,1"},
		{"g1", "CUDA", "1", "1 3 1"},
		{"g1", "HIP", "0", "0 2 0"},
		{"g1", "CUDA", "GPU-5e", "GPU-5e GPU-5e GPU-5e"},
		{"g1", "CUDA", "", "  "},
		{"g1", "ROCR", "0,1", "0,1 0,1,2,3 0,1"},
		{"g1-slice2", "CUDA", "2,3", "0,1 2,3 0,1"},
		{"g1-slice2", "CUDA", "3", "1 3 1"},
		{"g1-slice2", "CUDA", "0", "0 2 0"},
		{"g1-slice2", "ROCR", "0,1,2,3", "0,1 0,1,2,3 0,1"},
	} {
		name := c.name + "_VISIBLE_DEVICES"
		p := &Part{Group: g, Request: &Request{Env: []string{"SLURMD_NODENAME=" + c.caller, name + "=" + c.list}}}
		var tasks []*task
		for node := range int32(3) {
			tasks = append(tasks, &task{part: p, node: node, siblings: &[]string{}})
		}
		if err := p.gather(tasks, p.Env, nil); err != nil {
			t.Fatal(err)
		}
		var told []string
		for _, set := range p.taskSets {
			for _, member := range set.launch.Tasks {
				told = append(told, jobenv.Value(jobenv.Merge(p.Env, member.Env), name))
			}
		}
		if got := strings.Join(told, " "); got != c.want {
			t.Errorf("given %q, the tasks have %q, want %q", p.Env, got, c.want)
		}
	}
}

func TestTheNodesOfAWorldDifferBeforeTheirFirstDots(t *testing.T) {
	got := strings.Join(apart([]string{"n1.east", "n1-node2", "n1.west", "n1", "n2.west", "n2.west"}), " ")
	if want := "n1.east n1-node2 n1-node2-node2.west n1-node3 n2.west n2-node5.west"; got != want {
		t.Errorf("they are %q, want %q", got, want)
	}
}
