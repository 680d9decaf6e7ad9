package child

import (
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

var records = lobby.Records{
	Finished: archive, Paths: tablePaths, Scripts: tableScripts, Others: []byte{tablePaths, tableScripts},
	Decode: func(value []byte) (lobby.Facts, error) {
		row := &rows.ChildJob{}
		err := proto.Unmarshal(value, row)
		return factsOf(row), err
	},
}

// Unheard implements lobby.Host.
func (c host) Unheard() []uint64 { return c.fleet.Jobs() }

func (c *Child) liveFacts(id uint64) (lobby.Facts, bool) {
	if j := c.jobs.get(id); j != nil {
		return factsOf(j.row), true
	}
	return lobby.Facts{}, false
}

func factsOf(row *rows.ChildJob) lobby.Facts {
	f := lobby.Facts{Spec: lobby.Asked(row.Spec, row.Ticket), Array: row.Ticket.GetArray(), Attempt: row.Attempt, FalseStarts: row.FalseStarts, ScriptApart: row.HasScript}
	if row.Run != nil {
		f.Runs = []*tuttiv1.PieceRun{jobspec.PieceRun(row.Spec.Pieces[0].Nodes, row.Run)}
	}
	return f
}
