package child

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

func TestEitherOfAJobsRowsGivesItsPaths(t *testing.T) {
	r := newRig(t)
	s := spec("ann", 1, 60, 60)
	s.Runtime, s.Held = nil, true
	s.Pieces[0].Script = &tuttiv1.Script{Text: "secret", Env: []string{"A=secret"}, Args: []string{"secret"}, Dir: "/d", Output: "o", Error: "e", Input: "i"}
	recent, old := r.submit(s), r.submit(s)
	r.host.Put(core.NumberKey(tableScripts, old), s.Pieces[0].Script)
	r.host.Delete(core.NumberKey(tablePaths, old))
	jobs := call[*tuttiv1.DetailsResponse](r, &tuttiv1.DetailsRequest{Ids: []uint64{old, recent}}).Jobs
	want := &tuttiv1.Paths{Dir: "/d", Output: "o", Error: "e", Input: "i"}
	if len(jobs) != 2 || !proto.Equal(jobs[0].Paths[0], want) || !proto.Equal(jobs[1].Paths[0], want) {
		t.Errorf("details = %v", jobs)
	}
}
