package jobspec

import (
	"slices"
	"testing"

	"tutti/api/tuttiv1"
)

func TestPiecesStopInTheReverseOfTheirNeeds(t *testing.T) {
	order := StopOrderOf([]*tuttiv1.Piece{
		{Name: "store", Service: true},
		{Name: "cache", Service: true, Needs: []string{"store"}},
		{Name: "monitor", Service: true, Needs: []string{"model"}},
		{Name: "mesh"},
		{Name: "model", Needs: []string{"cache", "mesh"}},
	})
	for piece, want := range []int32{3, 2, 2, 1, 0} {
		if got := order.depth(int32(piece)); got != want {
			t.Errorf("piece %d comes after a chain of %d, want %d", piece, got, want)
		}
	}
	for ended, want := range map[uint64][]int32{0: nil, 0b10000: {3}, 0b11000: {1, 2, 3}, 0b11010: {0, 1, 2, 3}} {
		if got := order.Due(ended); !slices.Equal(got, want) {
			t.Errorf("once %b have ended, %v are due, want %v", ended, got, want)
		}
	}
	if order := StopOrderOf([]*tuttiv1.Piece{{}, {}}); order != nil {
		t.Errorf("pieces that need nothing have the order %v", order)
	}
}
