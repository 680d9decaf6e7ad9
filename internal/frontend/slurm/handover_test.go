package slurm

import (
	"strings"
	"testing"
)

func TestOnlyAJobsIDNamesIt(t *testing.T) {
	for args, want := range map[string]bool{
		"7": true, "7.batch": true, "-j 5,7": true, "-hj7": true, "--jobs=7.0": true, "update JobId=7 TimeLimit=5": true,
		"1001_7": false, "17 70": false, "-o %.7i": false, "update JobId=1001 TimeLimit=7": false, "-S 2027-01-7": false,
	} {
		if namesJob(strings.Fields(args), "7") != want {
			t.Errorf("%q names job 7: want %v", args, want)
		}
	}
}
