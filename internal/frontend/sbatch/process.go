package sbatch

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
)

// inherit gives a script what it takes from the submitting process, beside variables.
func (r *reader) inherit(script *tuttiv1.Script, whole part) {
	limits := jobenv.UsualLimits
	if whole.has("propagate") {
		limits = value(r, whole, "propagate", parsePropagate)
	}
	if r.Process != nil {
		r.Process.Give(script, limits)
	}
	if umask, err := ReadUmask(r.Env); err != nil {
		r.fail("", "%v", err)
	} else if umask != nil {
		script.Umask = umask
	}
	script.Login = whole.has("get-user-env") || wantsLogin(whole["export"].value)
}

// ReadUmask returns that of UmaskIn as a number, or nil if there is none.
func ReadUmask(env []string) (*uint32, error) {
	text := UmaskIn(env)
	if text == "" {
		return nil, nil
	}
	umask, err := strconv.ParseUint(text, 8, 9)
	if err != nil {
		return nil, fmt.Errorf("SLURM_UMASK=%.40q is not a umask such as 027", text)
	}
	return new(uint32(umask)), nil
}

// UmaskIn returns the umask that an environment asks for, or "". In a task, the variable has
// the one with which that began, which it may since have tightened.
func UmaskIn(env []string) string {
	if jobenv.Value(env, "SLURM_STEP_ID") != "" {
		return ""
	}
	return jobenv.Value(env, "SLURM_UMASK")
}

// parsePropagate reads the names of resource limits.
func parsePropagate(text string) ([]string, error) {
	switch names := list(strings.ReplaceAll(strings.ToUpper(text), "RLIMIT_", "")); {
	case len(names) == 0 || slices.Equal(names, []string{"ALL"}):
		return jobspec.LimitNames, nil
	case slices.Equal(names, []string{"NONE"}):
		return nil, nil
	case !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(jobspec.LimitNames, name) }):
		return names, nil
	}
	return nil, errors.New("give ALL, NONE, or some of " + strings.Join(jobspec.LimitNames, ", "))
}

// wantsLogin reports whether a value of --export makes Slurm start from a login environment.
func wantsLogin(export string) bool {
	items := SplitExport(export)
	return len(items) > 0 && !slices.ContainsFunc(items, func(item string) bool { return strings.EqualFold(item, "ALL") || strings.EqualFold(item, "NIL") })
}
