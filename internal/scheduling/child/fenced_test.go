package child

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/lobby"
)

func TestAFencedJobThatExcludesNodesHoldsUpNoOther(t *testing.T) {
	r, fenced := newRig(t), spec("u", 12, 1000, 1000)
	fenced.Priority, fenced.Held = 1, true
	fenced.Pieces[0].Exclude, fenced.Pieces[0].Script = "a01", &tuttiv1.Script{Text: "true", Dir: "/"}
	id := r.submit(fenced)
	r.Checkpoint()
	r.host.Put(lobby.FenceKey, &rows.RestoreFence{Last: r.state.Jobs, Span: int64(100 * time.Second)})
	r.settle()
	r.agent.SetMachine(7)
	r.lead(r.site)
	call[*tuttiv1.UpdateResponse](r, &tuttiv1.UpdateRequest{Id: id, Held: new(false)})
	r.until(5)
	other := r.submit(spec("v", 1, 10, 10))
	r.until(50)
	r.want(other, "completed", 5)
}
