package jobspec

import (
	"slices"
	"testing"

	"tutti/api/tuttiv1"
)

func TestThePiecesOfAWorldStopInOneTurn(t *testing.T) {
	t.Parallel()
	order := StopOrderOf([]*tuttiv1.Piece{{Name: "air", World: true}, {Name: "ocean", World: true}, {Name: "plots", Needs: []string{"ocean"}}})
	if want := (StopOrder{1 << 2, 1 << 2, 0}); !slices.Equal(order, want) {
		t.Errorf("the order is %b, want %b", order, want)
	}
}
