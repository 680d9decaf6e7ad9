package slurm

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"tutti/internal/scripts/jobenv"
)

// handOver has a real Slurm's command take this process, if it is in a piece that Slurm runs, and is about that job.
// A profile can put Tutti's commands first on PATH there, but SLURM_JOB_ID is Slurm's number, and names another job of Tutti's.
func (c *command) handOver() error {
	commands, own := os.Getenv(jobenv.SlurmsCommands), os.Getenv("SLURM_JOB_ID")
	numbers := strings.FieldsFunc(strings.Join(c.args, " "), func(r rune) bool { return !strings.ContainsRune(digits, r) })
	namesOwn := slices.Contains([]string{"scancel", "scontrol", "squeue", "sacct"}, c.name) && slices.Contains(numbers, own)
	if commands == "" || c.name != "srun" && !namesOwn {
		return nil
	}
	program := filepath.Join(commands, c.name)
	return fmt.Errorf("this job is Slurm's, and %s cannot be run: %w", program, syscall.Exec(program, append([]string{program}, c.args...), os.Environ()))
}
