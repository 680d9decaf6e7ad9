package jobenv

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// The folders within a site's links. Every script is given SLURM_JOB_ID, which makes
// mpirun call srun, and a real Slurm's srun would take that id for one of its own. But
// only a Slurm script has the other commands hidden from it.
const plainCommands, slurmCommands = "plain", "slurm"

// LinkCommands fills links with symbolic links to this program. The agents of one
// machine may do so at once. The folder is not among a script's temporary files,
// because PATH travels to other nodes and later jobs, where anyone could make those.
func LinkCommands(links string, names []string) error {
	if strings.Contains(links, ":") {
		return fmt.Errorf("%s cannot be on PATH, because it has a colon", links)
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	paths := []string{filepath.Join(links, plainCommands, "srun")}
	for _, name := range names {
		paths = append(paths, filepath.Join(links, slurmCommands, name))
	}
	for _, path := range paths {
		if target, _ := os.Readlink(path); target != program { // A link that cannot be read is replaced.
			if err := replaceLink(program, path); err != nil {
				return err
			}
		}
	}
	return nil
}

func replaceLink(target, path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	draft := path + "." + rand.Text()
	if err := os.Symlink(target, draft); err != nil {
		return err
	}
	return os.Rename(draft, path)
}

func isSlurmScript(env []string) bool { return Value(env, "SLURM_SUBMIT_DIR") != "" }

// againstOtherSrun makes a real Slurm's srun fail before it calls its controller, which may have a job with this one's
// number. It quotes the value, which is no address. Any other script may be handing jobs to that Slurm, which would inherit it.
func againstOtherSrun(given []string) []string {
	if !isSlurmScript(given) {
		return nil
	}
	return []string{"SLURM_WORKING_CLUSTER=none, since this job needs the srun of Tutti first on PATH, and mpirun called by its name"}
}

// Commands returns the folder in links that suits a script with this environment.
func Commands(env []string, links string) string {
	if isSlurmScript(env) {
		return filepath.Join(links, slurmCommands)
	}
	return filepath.Join(links, plainCommands)
}

// WithCommands puts that folder first on PATH, in place of an enclosing job's.
func WithCommands(env []string, links string) []string {
	if links == "" {
		return env
	}
	rest := slices.DeleteFunc(strings.Split(Value(env, "PATH"), ":"), func(dir string) bool { return filepath.Dir(dir) == links })
	return Merge(env, []string{"PATH=" + strings.Join(slices.Insert(rest, 0, Commands(env, links)), ":")})
}
