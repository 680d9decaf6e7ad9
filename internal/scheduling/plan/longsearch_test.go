package plan

import (
	"fmt"
	"testing"

	"tutti/internal/contract/knownbug"
)

// Two sets of kinds are taken by turns, so every gap must be tried. A look takes 50 to 500 ns.
func TestKnownOneSearchHasNoBound(t *testing.T) {
	const kinds, gaps = 256, 5000
	capacity, sets, all := make([]int32, kinds), [2][]int32{make([]int32, kinds), make([]int32, kinds)}, Need{Nodes: kinds}
	for kind := range int32(kinds) {
		capacity[kind], sets[kind%2][kind], all.Classes = 1, 1, append(all.Classes, kind)
	}
	line := NewTimeline(capacity)
	for i := range int64(gaps) {
		line.Reserve(100*i, 100*i+70, sets[i%2])
	}
	var p Pass
	p.Borrow(line, 0)
	if at, _ := p.Find([]Need{all}, 0, 1e9, 100); at != 100*gaps-30 {
		t.Fatalf("it found %d", at)
	}
	var err error
	if p.Looks > 500_000 {
		err = fmt.Errorf("one search took %d looks", p.Looks)
	}
	knownbug.Expect(t, "E38", err)
}
