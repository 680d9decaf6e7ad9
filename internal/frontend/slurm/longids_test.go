package slurm

import (
	"strings"
	"testing"
)

func TestALongIDDoesNotRunIntoTheNextColumn(t *testing.T) {
	r := newRig(t, queued(1000001001, "basalt:4", 0))
	for _, format := range []string{"-O JobID:8,NumNodes:1", "-O JobID:10,NumNodes:1", "-O JobID:11,NumNodes:1", "-o %9i%D"} {
		r.prints("squeue -h "+format, "1000001001 4")
	}
	r.prints("squeue -h -o %.8i", "1000001001")
}

func TestSacctsColumnsStayUnderTheirDashesBesideALongID(t *testing.T) {
	r := newRig(t, queued(1001, "basalt:4", 0), queued(318000000001001, "basalt:4", 0))
	table, _, _ := r.run("sacct -j 1001,318000000001001 -o JobID,State")
	lines := strings.Split(table, "\n")
	if len(lines) != 5 || len(lines[1]) != len(lines[2]) || len(lines[1]) != len(lines[3]) {
		t.Errorf("it printed\n%s", table)
	}
}
