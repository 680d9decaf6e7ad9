package slurm

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"tutti/internal/scripts/jobenv"
)

// handOver has a real Slurm's command take this process, if it is in a piece that Slurm runs, and is about that job.
// A profile can put Tutti's commands first on PATH there, but SLURM_JOB_ID is Slurm's number, and names another job of Tutti's.
func (c *command) handOver() error {
	commands := os.Getenv(jobenv.SlurmsCommands)
	if commands == "" || !c.isAbout(os.Getenv("SLURM_JOB_ID")) {
		return nil
	}
	program := filepath.Join(commands, c.name)
	return fmt.Errorf("this job is Slurm's, and %s cannot be run: %w", program, syscall.Exec(program, append([]string{program}, c.args...), os.Environ()))
}

func (c *command) isAbout(id string) bool {
	switch c.name {
	case "scontrol":
		return namesJob(c.args, id) && !slices.ContainsFunc(c.args, isRequeue) // Slurm would run only its own job again.
	case "scancel", "squeue", "sacct":
		return namesJob(c.args, id)
	case "sbatch":
		return slices.ContainsFunc(c.args, regexp.MustCompile(`after[a-z]*(:[\d_+]+)*:`+regexp.QuoteMeta(id)+`($|[:,?+])`).MatchString)
	}
	return c.name == "srun"
}

// jobList matches an argument that is a list of jobs or their steps, alone or joined to its option.
var jobList = regexp.MustCompile(`^(?:-[a-zA-Z]*j|(?i:--jobs?|jobid|job)=)?([\d,._+a-z]+)$`)

func namesJob(args []string, id string) bool {
	return slices.ContainsFunc(args, func(arg string) bool {
		list := jobList.FindStringSubmatch(arg)
		return list != nil && slices.ContainsFunc(strings.Split(list[1], ","), func(word string) bool {
			return word == id || strings.HasPrefix(word, id+".")
		})
	})
}
