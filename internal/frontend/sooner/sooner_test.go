package sooner

import (
	"context"
	"errors"
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/client"
)

const now, hour = 1e9, 3600

// plan has a gap on ash of 175 minutes, and 90 nodes of it that are free for good. Birch is idle, cedar lacks the nodes, and elm is away.
func plan(_ context.Context, spec *tuttiv1.JobSpec) (*tuttiv1.PlanResponse, error) {
	switch piece := spec.Pieces[0]; {
	case piece.Cluster == "cedar" || spec.Pieces[1].Cluster == "cedar":
		return nil, client.ErrRefused
	case piece.Cluster == "elm":
		return nil, client.ErrUnavailable
	case piece.Cluster == "birch" || spec.Limit <= 175*60 || piece.Nodes <= 90:
		return &tuttiv1.PlanResponse{Start: max(now, spec.Begin)}, nil
	case piece.Nodes <= 95:
		return &tuttiv1.PlanResponse{Start: now + 0.9*hour}, nil
	}
	return &tuttiv1.PlanResponse{Start: max(now+hour, spec.Begin)}, nil
}

func TestTheSmallestChangesThatHelpComeFirst(t *testing.T) {
	const shorter, smaller, elsewhere = "a limit of 2h55m, not 3h", "90 nodes of ash, not 100, for piece 0", "birch, not ash, for piece 0"
	for name, test := range map[string]struct {
		nodes        int32
		limit, begin float64
		clusters     []string
		want         []string
		err          error
	}{
		"each kind helps":          {100, 3 * hour, 0, []string{"ash", "birch", "cedar"}, []string{shorter, smaller, elsewhere}, nil},
		"half is still too much":   {200, 6 * hour, 0, []string{"ash"}, nil, nil},
		"it starts at once":        {1, 3 * hour, 0, []string{"ash", "birch"}, nil, nil},
		"it asks to begin so late": {100, 3 * hour, now + hour, []string{"ash", "birch"}, nil, nil},
		"a cluster is away":        {100, 3 * hour, 0, []string{"elm"}, []string{shorter, smaller}, client.ErrUnavailable},
	} {
		spec := &tuttiv1.JobSpec{Limit: test.limit, Begin: test.begin, Pieces: []*tuttiv1.Piece{{Cluster: "ash", Nodes: test.nodes}, {Cluster: "birch", Nodes: 1}}}
		asIs, _ := plan(t.Context(), spec)
		found, err := Search{Spec: spec, AsIs: asIs, Now: now, Clusters: test.clusters, Plan: plan}.Run(t.Context())
		var changes []string
		for _, s := range found {
			changes = append(changes, s.Change)
		}
		if !slices.Equal(changes, test.want) || !errors.Is(err, test.err) {
			t.Errorf("%s: got %q and %v, want %q", name, changes, err, test.want)
		}
	}
}

func TestFewerNodesAreSaidToTakeFewerTasks(t *testing.T) {
	for tasks, want := range map[int32]string{
		400: "90 nodes of ash, not 100, with only 360 of its 400 tasks, for piece 0",
		150: "90 nodes of ash, not 100, for piece 0",
	} {
		spec := &tuttiv1.JobSpec{Limit: 6 * hour, Pieces: []*tuttiv1.Piece{{Cluster: "ash", Nodes: 100, Tasks: tasks}, {Cluster: "birch", Nodes: 1}}}
		asIs, _ := plan(t.Context(), spec)
		found, err := Search{Spec: spec, AsIs: asIs, Now: now, Plan: plan}.Run(t.Context())
		if err != nil || len(found) != 1 || found[0].Change != want {
			t.Errorf("got %v and %v, want %q", found, err, want)
		}
	}
}
