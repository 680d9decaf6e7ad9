package child

import (
	"slices"
	"testing"

	"tutti/api/tuttiv1"
)

func TestAnAnswerThatComesAfterItsWindowNamesTheJobsThatRanIntoIt(t *testing.T) {
	r := newRig(t)
	through := r.submit(spec("u", 2, 100, 100))
	request := maintenance("short", "", 5, 11)
	request.Key = "once"
	call[*tuttiv1.MaintainResponse](r, request)
	r.until(20)
	r.want(r.submit(spec("u", 2, 100, 100)), "running", 20)
	if got := call[*tuttiv1.MaintainResponse](r, request).Overlapping; !slices.Equal(got, []uint64{through}) {
		t.Errorf("it names %v, and job %d ran through it", got, through)
	}
}
