package bench

import (
	"testing"

	"tutti/internal/lab/trace"
)

func TestBatchesKeepOrderWhileQueuesAreShort(t *testing.T) {
	var lines []*trace.Line
	for i := range 100_000 {
		lines = append(lines, &trace.Line{Pieces: make([]trace.Piece, 1+i%2)})
	}
	lines[5000] = &trace.Line{Cancel: "j"}
	batches := 0
	for first := 0; first < len(lines); batches++ {
		size := len(nextBatch(lines, first))
		if size > max(1, first/disorder) || first <= 5000 && 5000 < first+size && size > 1 {
			t.Fatalf("line %d starts a batch of %d", first, size)
		}
		first += size
	}
	if batches > 200 {
		t.Errorf("%d batches", batches)
	}
}
