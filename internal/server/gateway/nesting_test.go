package gateway

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
)

func TestDeeplyNestedPiecesAreRefusedUndecoded(t *testing.T) {
	piece := &tuttiv1.Piece{Script: &tuttiv1.Script{Warning: &tuttiv1.Warning{Signal: &tuttiv1.Signal{}}}}
	for depth := range 100 {
		data, err := proto.Marshal(&tuttiv1.SubmitRequest{Spec: &tuttiv1.JobSpec{Pieces: []*tuttiv1.Piece{piece}}})
		if err == nil {
			err = newCodecs(nil)[0].UnmarshalRead(t.Context(), bytes.NewReader(data), &tuttiv1.SubmitRequest{})
		}
		if depth <= 2 && err != nil || depth >= mostDepth && (err == nil || !strings.Contains(err.Error(), "within alternatives")) {
			t.Fatalf("at depth %d: %v", depth, err)
		}
		piece = &tuttiv1.Piece{Or: []*tuttiv1.Piece{piece}}
	}
}
