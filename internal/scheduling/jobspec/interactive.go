package jobspec

import (
	"slices"
	"strings"

	"tutti/api/tuttiv1"
)

// InteractiveOpening begins the script that keeps an interactive job going. Saved jobs are known by it, so it must not change.
const InteractiveOpening = `#!/bin/sh
# An interactive job. It ends with the code that its owner sends, or fails if they vanish or never come.
`

// IsInteractive reports whether srun, salloc or `tutti alloc` made a job. It needs the scripts, which only the owner and admins are given.
func IsInteractive(spec *tuttiv1.JobSpec) bool {
	return slices.ContainsFunc(spec.GetPieces(), func(p *tuttiv1.Piece) bool { return strings.HasPrefix(p.Script.GetText(), InteractiveOpening) })
}
