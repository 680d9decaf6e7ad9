package inside

import (
	"slices"
	"strings"

	"tutti/api/tuttiv1"
)

// IsInteractive reports whether [Allocate] made a job. It needs the scripts, which only the owner and admins are given.
func IsInteractive(spec *tuttiv1.JobSpec) bool {
	opening, _, _ := strings.Cut(attendedScript, "PIPE")
	return slices.ContainsFunc(spec.GetPieces(), func(p *tuttiv1.Piece) bool { return strings.HasPrefix(p.Script.GetText(), opening) })
}
