package batchjob

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/watchdog"
)

// batchEnv returns what Slurm told the pilot, less what is only about the pilot itself.
func batchEnv(order *wire.StartShare, commands string) []string {
	script := order.Task.Script
	env := slices.DeleteFunc(os.Environ(), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		// Slurm gives this to a job that has none. Any other is from the site's prolog, which overrides the job's.
		if entry == "TMPDIR=/tmp" {
			return jobenv.Value(script.Env, name) != "" || (script.Login || script.Guest) && jobenv.Value(watchdog.LoginEnvOf(order), name) != ""
		}
		return slices.Contains([]string{"PATH", "PWD", "OLDPWD", "SHLVL", "_", "SLURM_SUBMIT_DIR", "SLURM_SUBMIT_HOST", "SLURM_JOB_NAME"}, name)
	})
	env = slices.Concat(env, jobenv.OfTimes(order), jobenv.OfRestarts(order), []string{"SLURM_JOB_NAME=" + order.Task.Name})
	// Slurm's srun would start its tasks without the TUTTI_ variables. The script lacks what was left out already.
	if jobenv.Value(script.Env, "SLURM_EXPORT_ENV") != "" {
		env = append(env, "SLURM_EXPORT_ENV=ALL")
	}
	env = append(env, jobenv.SlurmsCommands+"="+commands)
	if script.Guest {
		// Its folder and its PATH are known only once they have been expanded, so these are added to its own variables.
		script.Env = append(script.Env, "SLURM_SUBMIT_DIR=$PWD", "PATH=$PATH:"+commands+ownFolder())
		return env
	}
	if jobenv.Value(script.Env, "SLURM_SUBMIT_DIR") == "" && script.Dir != "" {
		env = append(env, "SLURM_SUBMIT_DIR="+script.Dir)
	}
	path := jobenv.Value(jobenv.Merge([]string{"PATH=" + os.Getenv("PATH")}, script.Env), "PATH")
	// Slurm's folder goes last, where it hides nothing. Any PATH that is set here overrides a login shell's.
	if !slices.Contains(filepath.SplitList(path), commands) {
		env = append(env, "PATH="+path+":"+commands)
	}
	return env
}

// ownFolder returns that of this program, to end a PATH. A guest's account may have no other tutti.
func ownFolder() string {
	if program, err := os.Executable(); err == nil && filepath.Base(program) == "tutti" {
		return ":" + filepath.Dir(program)
	}
	return ""
}

// forgetSudo removes what sudo has added to the variables of a job that was submitted through it, which would override the script's own.
func forgetSudo() {
	if os.Getenv("SUDO_COMMAND") == "" {
		return
	}
	for _, entry := range os.Environ() {
		name, _, _ := strings.Cut(entry, "=")
		if strings.HasPrefix(name, "SUDO_") || slices.Contains([]string{"HOME", "USER", "LOGNAME", "SHELL", "MAIL", "TERM", "LANG"}, name) {
			_ = os.Unsetenv(name) // It cannot fail.
		}
	}
}
