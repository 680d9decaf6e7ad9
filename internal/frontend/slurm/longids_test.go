package slurm

import "testing"

func TestALongIDDoesNotRunIntoTheNextColumn(t *testing.T) {
	r := newRig(t, queued(1000001001, "basalt:4", 0))
	for _, format := range []string{"-O JobID:8,NumNodes:1", "-O JobID:10,NumNodes:1", "-O JobID:11,NumNodes:1", "-o %9i%D"} {
		r.prints("squeue -h "+format, "1000001001 4")
	}
	r.prints("squeue -h -o %.8i", "1000001001")
}
