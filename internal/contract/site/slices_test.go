package site

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/text/hostlist"
)

func slicedFile(agents string, slices int) []byte {
	before, after := agents, ""
	if strings.HasPrefix(agents, "[") {
		before, after = "", agents
	}
	return fmt.Appendf(nil, `name = "s"
[[cluster]]
name = "c"
%s
[[cluster.nodes]]
names = "w1"
cpus = 64
memory = "512G"
gpus = 4
[[cluster.nodes]]
names = "g[1-2]"
cpus = 64
memory = "512G"
gpus = 4
features = ["shared"]
slices = %d
%s`, before, slices, after)
}

func slicedSite(t *testing.T, agents string, slices int) *Site {
	t.Helper()
	s, err := Parse("site.toml", slicedFile(agents, slices))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func describeAgents(c *Cluster) (text string) {
	for _, agent := range c.Agents {
		var names []string
		for _, i := range agent.Nodes {
			if !c.Nodes[i].Removed {
				names = append(names, c.Nodes[i].Name)
			}
		}
		text += fmt.Sprintf("%s=%s ", agent.Host, hostlist.Compress(names))
	}
	return text
}

func TestAMachineKeepsOneAgentHoweverItIsSliced(t *testing.T) {
	listed := ""
	for _, name := range []string{"w1", "g1", "g2"} {
		listed += fmt.Sprintf("[[cluster.agent]]\nnodes = %q\nhost = \"{node}\"\n", name)
	}
	for _, agents := range []string{"nodes_per_agent = 1\nagent_host = \"{node}\"", listed} {
		for _, edits := range [][]int{{1, 2, 4, 2, 1, 4}, {4, 1, 2}} {
			roster := slicedSite(t, agents, edits[0]).Roster()
			for _, n := range edits {
				s := slicedSite(t, agents, n)
				if err := s.Follow(roster); err != nil {
					t.Fatalf("%v, at %d: %v", edits, n, err)
				}
				want := fmt.Sprintf("w1=w1 g1=g1-slice[1-%d] g2=g2-slice[1-%[1]d] ", n)
				if got := describeAgents(s.Clusters[0]); got != strings.ReplaceAll(want, "-slice[1-1]", "") {
					t.Errorf("%v, at %d: the agents are %s", edits, n, got)
				}
				roster = s.Roster()
			}
		}
	}
}

func TestOnlyAPieceThatGivesItsSizeLeavesWholeMachinesForSlices(t *testing.T) {
	c := slicedSite(t, "", 4).Clusters[0]
	if got := c.Classes[0].String(); got != "16 CPUs, 128G memory, 1 GPU, 1/4 of a machine, shared" {
		t.Errorf("the first class is %s", got)
	}
	const slice, whole = 0, 1
	for _, each := range []struct {
		piece *tuttiv1.Piece
		want  []int32
	}{
		{&tuttiv1.Piece{Gpus: 1, Cpus: 4}, []int32{slice, whole}},
		{&tuttiv1.Piece{Cpus: 1}, []int32{slice, whole}},
		{&tuttiv1.Piece{Gpus: 2}, []int32{whole}},
		{&tuttiv1.Piece{}, []int32{whole}},
		{&tuttiv1.Piece{Gpus: 1, Exclusive: true}, []int32{whole}},
		{&tuttiv1.Piece{Features: []string{"shared"}}, []int32{slice}},
		{&tuttiv1.Piece{Features: []string{"shared"}, Exclusive: true}, nil},
	} {
		if got := c.Matching(each.piece); !slices.Equal(got, each.want) {
			t.Errorf("%v takes the classes %v, want %v", each.piece, got, each.want)
		}
	}
}

func TestBadSlicesAreRefused(t *testing.T) {
	for want, file := range map[string]string{
		"does not divide into 8": string(slicedFile("", 8)),
		"slices":                 string(slicedFile("", 0)),
		"how a slice is named":   strings.Replace(string(slicedFile("", 4)), `"w1"`, `"g1-slice1"`, 1),
		`"g1" is already in`:     strings.Replace(string(slicedFile("", 4)), `"w1"`, `"g1"`, 1),
		"more than 1000000":      strings.Replace(string(slicedFile("", 4)), "1-2]", "1-300000]", 1),
		`no node "g1-slice1"`:    string(slicedFile("[[cluster.agent]]\nnodes = \"g1-slice1\"", 4)),
	} {
		if _, err := Parse("site.toml", []byte(file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
