package cli

import (
	"slices"
	"testing"

	"tutti/api/tuttiv1"
)

func TestUsageCountsEachClustersOwnPieces(t *testing.T) {
	jobs := []*tuttiv1.Summary{
		{User: "ann", Where: "a:1+b:1+a:1", NodeSeconds: 7 * 3600, Uses: []*tuttiv1.PieceUse{{NodeSeconds: 3600}, {NodeSeconds: 2 * 3600}, {NodeSeconds: 4 * 3600}}},
		{User: "bob", Where: "b:1", NodeSeconds: 8 * 3600},
	}
	for _, c := range []struct {
		by       string
		clusters []string
		want     []usageJSON
	}{
		{"cluster", nil, []usageJSON{{Cluster: "b", Jobs: 2, NodeHours: 10}, {Cluster: "a", Jobs: 1, NodeHours: 5}}},
		{"user", nil, []usageJSON{{User: "bob", Jobs: 1, NodeHours: 8}, {User: "ann", Jobs: 1, NodeHours: 7}}},
		{"", []string{"a"}, []usageJSON{{User: "ann", Jobs: 1, NodeHours: 5}}},
	} {
		if got := addUp(jobs, 0, 1e10, c.by, c.clusters); !slices.Equal(got, c.want) {
			t.Errorf("by %q on %q: got %v, want %v", c.by, c.clusters, got, c.want)
		}
	}
}

func TestAWorkflowIsNotRunningWhereItsPieceHasEnded(t *testing.T) {
	job := &tuttiv1.Summary{State: tuttiv1.State_STATE_RUNNING, Where: "a:1+b:1", Uses: []*tuttiv1.PieceUse{{}, {Ended: 1}}}
	running := []tuttiv1.State{job.State}
	for _, c := range []struct {
		filter
		drops bool
	}{
		{filter{clusters: []string{"a"}, states: running}, false}, {filter{clusters: []string{"b"}, states: running}, true},
		{filter{clusters: []string{"parent"}, states: running}, false}, {filter{clusters: []string{"b"}}, false},
	} {
		if c.filter.drops(job) != c.drops {
			t.Errorf("%+v is wrong", c)
		}
	}
}

func TestACorrectionCountsInItsOwnPeriod(t *testing.T) {
	jobs := []*tuttiv1.Summary{{
		User: "ann", Where: "a:1", Ended: 10, NodeSeconds: 3 * 3600, Corrections: []*tuttiv1.Correction{{At: 25, Cluster: "a", NodeSeconds: 2 * 3600}},
	}}
	for period, want := range map[[2]float64]usageJSON{
		{0, 20}:  {Cluster: "a", Jobs: 1, NodeHours: 1},
		{20, 30}: {Cluster: "a", NodeHours: 2},
		{0, 30}:  {Cluster: "a", Jobs: 1, NodeHours: 3},
	} {
		if got := addUp(jobs, period[0], period[1], "cluster", nil); !slices.Equal(got, []usageJSON{want}) {
			t.Errorf("%v has %v, want %v", period, got, want)
		}
	}
}
