package parent

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/lobby"
)

func TestANewSiteSetsApartAWorkflowThatMayBeRunningAtAPartner(t *testing.T) {
	t.Parallel()
	const id = 1000
	for name, c := range map[string]struct {
		alternative string
		how         lobby.Restoration
		want        tuttiv1.Cause
	}{
		"a new site":                    {"coast/petrel", lobby.Restoration{NewSite: true}, tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES},
		"the same site":                 {"coast/petrel", lobby.Restoration{}, tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE},
		"a new site's own cluster":      {"b", lobby.Restoration{NewSite: true}, tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE},
		"a new site, with nothing left": {"coast/petrel", lobby.Restoration{NewSite: true, MachinesAreOff: true}, tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE},
	} {
		restorer := NewRestorer()
		restore := func(table byte, row proto.Message) {
			value, err := proto.Marshal(row)
			if err == nil {
				value, _, err = restorer.Restore(core.NumberKey(table, id), value, c.how)
			}
			if err != nil || proto.Unmarshal(value, row) != nil {
				t.Fatal(err)
			}
		}
		piece, progress := &tuttiv1.Piece{Cluster: "a", Nodes: 1, Or: []*tuttiv1.Piece{{Cluster: c.alternative, Nodes: 1}}}, &rows.ParentProgress{Job: id, Attempt: 1}
		restore(submissionTable, &rows.ParentSubmission{Job: id, Spec: &tuttiv1.JobSpec{Pieces: []*tuttiv1.Piece{piece}}})
		if restore(progressTable, progress); progress.Ticket.GetHold() != c.want {
			t.Errorf("%s: its hold is %v", name, progress.Ticket.GetHold())
		}
	}
}
