package slurmcli

import (
	"fmt"
	"testing"

	"tutti/internal/scheduling/bridge"
)

func TestIslandsAreTheTreesThatNothingJoins(t *testing.T) {
	const leaves = "SwitchName=s0 Level=0 LinkSpeed=1 Nodes=n0\nSwitchName=s1 Level=0 LinkSpeed=1 Nodes=n[1-2]\nSwitchName=s2 Level=0 LinkSpeed=1 Nodes=n3,other\n"
	for above, want := range map[string]string{
		"": "[[1 2] [0] [3]]",
		"SwitchName=top Level=1 LinkSpeed=1 Nodes=n[1-3],other Switches=s[1-2]\n": "[[1 2 3] [0]]",
		"SwitchName=top Level=1 LinkSpeed=1 Nodes=n[0-3],other Switches=s[0-2]\n": "[]",
	} {
		p := &partition{scan: &bridge.Scan{Nodes: make([]bridge.Node, 4)}, places: map[string]int32{"n0": 0, "n1": 1, "n2": 2, "n3": 3}}
		if got := fmt.Sprint(p.islands(readTrees(leaves + above))); got != want {
			t.Errorf("with %q they are %s, want %s", above, got, want)
		}
	}
}
