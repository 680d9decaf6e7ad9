package term

import (
	"runtime/debug"
	"slices"
	"sync"
)

// InChunks renders a long listing on several cores, and returns the parts in order.
func InChunks[Row, Part any](rows []Row, render func([]Row) Part) []Part {
	chunks := slices.Collect(slices.Chunk(rows, 2000))
	parts := make([]Part, len(chunks))
	var all sync.WaitGroup
	for i, chunk := range chunks {
		all.Go(func() { parts[i] = render(chunk) })
	}
	all.Wait()
	return parts
}

// Gather pauses the garbage collector until done is called. Nearly all that a command
// allocates for a listing is needed until it ends.
func Gather() (done func()) {
	percent := debug.SetGCPercent(-1)
	return func() { debug.SetGCPercent(percent) }
}
