package parent

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
)

func TestKnownANewLeaderReadsEveryWaitingWorkflowsScriptsAtOnce(t *testing.T) {
	const workflows = 2000
	r := newRig(t)
	for range workflows {
		s := spec("a", "b")
		s.StageDir = "/home/ann"
		for _, piece := range s.Pieces {
			piece.Script = &tuttiv1.Script{Text: "true", Dir: "/scratch/ann", StageIn: []string{"data"}}
		}
		response[*tuttiv1.SubmitResponse](t, r.submit(s))
	}
	r.Parent = New(r.env, r.site)
	r.env.Restart(t, r.Parent)
	read := 0
	for _, copies := range r.staging.inputs {
		read += min(1, len(copies))
	}
	var wrong error
	if read == workflows {
		wrong = fmt.Errorf("its first batch has read those of all %d", read)
	}
	knownbug.Expect(t, "Q45", wrong)
}
