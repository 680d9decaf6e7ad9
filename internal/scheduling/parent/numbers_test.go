package parent

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

func TestARestoredSchedulerStaysBehindTheNextRestore(t *testing.T) {
	r := newRig(t)
	r.counter.Last = jobspec.NumberAt(r.env.Time)
	s := spec("a", "b")
	s.Held, s.Array = true, &tuttiv1.Array{Indices: "1-2000"}
	answer := r.submit(s)
	for tenths := range 6 {
		if r.until(float64(tenths) / 10); r.counter.Last > jobspec.NumberAt(r.env.Time) {
			t.Fatalf("after %d tenths of a second, a restore would give its ids out again", tenths)
		}
	}
	response[*tuttiv1.SubmitResponse](t, answer)
}
