package site

import (
	"fmt"
	"strings"
	"testing"
)

func clusterOf(name, machines string, slices int) string {
	return fmt.Sprintf("[[cluster]]\nname = %q\nagent_host = '{node}'\nnodes = [{names = %q, cpus = 4, memory = '8G', slices = %d}]\n", name, machines, slices)
}

func TestAnOldSiteOpensThoughItsNodesAreNamedLikeSlices(t *testing.T) {
	parse := func(clusters string) (*Site, error) { return Parse("site.toml", []byte("name = 'old'\n"+clusters)) }
	old := clusterOf("a", "n-slice[1-2]", 1)
	s, err := parse(old + clusterOf("b", "m", 2))
	if err != nil {
		t.Fatal(err)
	}
	if got := describeAgents(s.Clusters[0]); got != "n-slice1=n-slice1 n-slice2=n-slice2 " {
		t.Errorf("the agents are %s", got)
	}
	if _, err := parse(old + clusterOf("b", "n", 2)); err == nil {
		t.Error("two clusters have a node of one name")
	}
	for _, edit := range []string{clusterOf("a", "n", 2) + clusterOf("b", "m", 2), old + clusterOf("b", "m-slice[1-2]", 1)} {
		edited, err := parse(edit)
		if err == nil {
			err = edited.Follow(s.Roster())
		}
		if err == nil || !strings.Contains(err.Error(), "even in turn") {
			t.Errorf("machines and slices have changed places: %v", err)
		}
	}
}
