package parent

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

// The clusters answer every question and hold, and never say that they have saved one.
func TestFewLargeScriptsAreOnTheirWayAtOnce(t *testing.T) {
	r, array := newRig(t), spec("a")
	array.Array = &tuttiv1.Array{Indices: "1-400"}
	array.Pieces[0].Nodes, array.Pieces[0].Or = 1, []*tuttiv1.Piece{{Cluster: "b", Nodes: 1}}
	array.Pieces[0].Script = &tuttiv1.Script{Text: "#!/bin/sh\n#" + strings.Repeat("x", 1_000_000), Dir: "/"}
	r.submit(array)
	bytes := 0
	for sent := r.drain(); len(sent) > 0; sent = r.drain() {
		for _, s := range sent {
			if ask := s.Message.GetToChild().GetAsk(); ask != nil {
				r.asks[[2]uint64{uint64(s.To.Group), ask.Part.Job}] = ask.Id
				r.quote(s.To.Group, ask.Part.Job, room(0, 100))
			}
			if hold := s.Message.GetToChild().GetHold(); hold != nil {
				bytes += len(hold.Tasks[0].Script.Text)
				r.hear(s.To.Group, &wire.ToParent{Body: &wire.ToParent_Held{Held: &wire.Held{Job: hold.Part.Job, Attempt: 1, Revision: hold.Revision, Ok: true}}})
			}
		}
	}
	if bytes == 0 || bytes > 8<<20 {
		t.Errorf("%d bytes of scripts were sent", bytes)
	}
}
