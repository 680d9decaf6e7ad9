package jobenv

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// These begin the names of the variables that lead to a named piece.
const hostPrefix, portPrefix = "TUTTI_HOST_", "TUTTI_PORT_"

// ofNamedPieces tells a script its piece's name, and where each piece that has one can listen.
func ofNamedPieces(order *wire.StartShare) (env []string) {
	leads := order.Setting.GetMeeting().GetLeads()
	for piece, name := range order.Task.Names {
		if name != "" && piece < len(leads) {
			suffix := jobspec.VariableSuffix(name)
			env = append(env, hostPrefix+suffix+"="+leads[piece], fmt.Sprint(portPrefix, suffix, "=", Port(order, piece)))
		}
		if name != "" && piece == int(order.Task.Piece) {
			env = append(env, "TUTTI_PIECE_NAME="+name)
		}
	}
	return env
}

func leadsToPiece(name string) bool {
	return strings.HasPrefix(name, hostPrefix) || strings.HasPrefix(name, portPrefix)
}

// PieceWord is [jobspec.PieceWord] for a piece of the job that a task belongs to.
func PieceWord(task *wire.Task, piece int) string {
	var name string
	if piece < len(task.Names) {
		name = task.Names[piece]
	}
	return cmp.Or(name, strconv.Itoa(piece))
}
