package lobby

import (
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// Waits is what one saved row says about the dependencies of a job or an array.
type Waits struct {
	// Job is 0 if the row says nothing.
	Job uint64
	// Asked has all its dependencies, if the row has its spec.
	Asked []*tuttiv1.Dependency
	// Changed takes its place, unless it is nil.
	Changed *tuttiv1.Dependencies
	// Unfinished is set if the row shows that. Unmet then has those that it still waits for.
	Unfinished bool
	Unmet      []*tuttiv1.Dependency
	// Ran is set if it has started and finished, and so had met them all.
	Ran bool
}

// WaitsOf reads a row, if it is one of the lobby's.
func WaitsOf(key core.Key, value []byte) (Waits, error) {
	switch key.Table() {
	case arrayTable:
		row := &rows.LobbyArray{}
		err := proto.Unmarshal(value, row)
		return Waits{Job: key.Number(), Unfinished: true, Unmet: row.After}, err
	case finishedTable:
		row := &rows.LobbyArray{}
		err := proto.Unmarshal(value, row)
		return Waits{Job: key.Number(), Ran: row.Over.GetStarted() != 0 && len(row.After) == 0}, err
	case specTable:
		spec := &tuttiv1.JobSpec{}
		err := proto.Unmarshal(value, spec)
		return Waits{Job: key.Number(), Asked: spec.After}, err
	}
	return Waits{}, nil
}
