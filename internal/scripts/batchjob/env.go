package batchjob

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

// batchEnv returns what Slurm told the pilot, less what is only about the pilot itself.
func batchEnv(order *wire.StartShare, commands string) []string {
	script := order.Task.Script
	env := slices.DeleteFunc(os.Environ(), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		// Slurm gives this to a job that has none. Any other is from the site's prolog, which overrides the job's.
		if entry == "TMPDIR=/tmp" {
			return jobenv.Value(script.Env, name) != ""
		}
		return slices.Contains([]string{"PATH", "PWD", "OLDPWD", "SHLVL", "_", "SLURM_SUBMIT_DIR", "SLURM_SUBMIT_HOST", "SLURM_JOB_NAME"}, name)
	})
	env = slices.Concat(env, jobenv.OfRestarts(order), []string{"SLURM_JOB_NAME=" + order.Task.Name})
	if jobenv.Value(script.Env, "SLURM_SUBMIT_DIR") == "" && script.Dir != "" {
		env = append(env, "SLURM_SUBMIT_DIR="+script.Dir)
	}
	if path := jobenv.Value(jobenv.Merge([]string{"PATH=" + os.Getenv("PATH")}, script.Env), "PATH"); !findsSlurm(path, commands) {
		env = append(env, "PATH="+commands+":"+path)
	}
	return env
}

// findsSlurm reports whether the first srun on a PATH is Slurm's. Where the workflow was
// submitted, it may have been Tutti's.
func findsSlurm(path, commands string) bool {
	slurms, _ := os.Stat(filepath.Join(commands, "srun")) // The guards were started with it.
	for _, dir := range filepath.SplitList(path) {
		if found, err := os.Stat(filepath.Join(dir, "srun")); err == nil {
			return os.SameFile(found, slurms)
		}
	}
	return false
}
