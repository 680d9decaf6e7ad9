package slurm

import (
	"strings"
	"testing"

	"tutti/internal/scripts/jobenv"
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

func TestAJobThatIsToFollowAPiecesSlurmJobIsGivenToSlurm(t *testing.T) {
	t.Setenv(jobenv.SlurmsCommands, t.TempDir()) // It has no sbatch, so a hand-over fails.
	t.Setenv("SLURM_JOB_ID", "7")
	for args, want := range map[string]bool{
		"--dependency=afterok:7 next.sh": true, "-dafterany:5:7+2 next.sh": true, "-d singleton,after:7 next.sh": true,
		"-N 7 next.sh 7": false, "-d afterok:70 next.sh": false, "-d afterok:1001_7 next.sh": false, "-d after:1001+7 next.sh": false,
	} {
		if err := (&command{name: "sbatch", args: strings.Fields(args)}).handOver(); (err != nil) != want {
			t.Errorf("with %q it gives %v", args, err)
		}
	}
}
