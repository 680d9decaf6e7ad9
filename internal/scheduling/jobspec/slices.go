package jobspec

import (
	"cmp"
	"errors"
	"fmt"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

// CheckSized refuses an option that would run a script in slices, and does not say that one is enough. Such a script may count on a whole machine.
func CheckSized(c *site.Cluster, option *tuttiv1.Piece, scripted bool) error {
	if option.Slices != 0 {
		return errors.New("slices only describes a node: ask for cpus, memory or gpus")
	}
	if !scripted || !c.HasSlices() || site.Sized(option) {
		return nil
	}
	if classes := c.Matching(option); classes != nil && c.Classes[classes[0]].Slices > 0 {
		return fmt.Errorf("%s has only slices of machines for it, such as %s: say how many CPUs or GPUs, or how much memory, it needs", c.Name, c.Classes[classes[0]])
	}
	return nil
}

// Machines returns how many a run of so many nodes is charged for.
func Machines(nodes int32, run *wire.RunStatus) float64 {
	return float64(nodes) * cmp.Or(run.GetPortion(), 1)
}

// WithPortion adds a piece's to a summary's portions, unless it has none.
func WithPortion(portions []float64, piece int, portion float64) []float64 {
	if portion != 0 {
		portions = append(portions, make([]float64, max(0, piece+1-len(portions)))...)
		portions[piece] = portion
	}
	return portions
}
