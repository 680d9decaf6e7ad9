package watchdog

import (
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strings"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

// A guest's script comes from a partner's site, which knows nothing of its account here. So it gets the account's own
// login environment, in which its folder and its variables are expanded.

func refuseRoot(task *wire.Task, owner *user.User) error {
	if task.Script.GetGuest() && owner.Uid == "0" {
		return fmt.Errorf("%q has root's id, and a guest never runs as root", owner.Username)
	}
	return nil
}

// expand replaces a leading ~, $NAME and ${NAME}, and $$ by $. It reports whether env has every name.
func expand(text string, env []string) (_ string, whole bool) {
	if text == "~" || strings.HasPrefix(text, "~/") {
		text = "${HOME}" + text[1:]
	}
	whole = true
	return os.Expand(text, func(name string) string {
		if name == "$" {
			return name
		}
		value := jobenv.Value(env, name)
		whole = whole && value != ""
		return value
	}), whole
}

// expandAll expands each entry's value in some variables, and in the entries before it. If only whole ones are wanted,
// a value that rests on a variable which is not set comes out empty, and so counts as not set itself.
func expandAll(entries, env []string, onlyWhole bool) (expanded []string) {
	for _, entry := range entries {
		name, value, _ := strings.Cut(entry, "=")
		value, whole := expand(value, append(env[:len(env):len(env)], expanded...))
		if onlyWhole && !whole {
			value = ""
		}
		expanded = append(expanded, name+"="+value)
	}
	return expanded
}

// placeGuest makes a guest's folder an absolute path. The profile may be slow, so it is run this early only if the folder needs it.
func placeGuest(spec *rows.WatchdogSpec, owner *user.User, mayLogIn bool) error {
	task := spec.Order.Task
	if !task.Script.GetGuest() {
		return nil
	}
	task.Script.Login = true
	dir, whole := expand(task.Script.Dir, jobenv.OfOwner(owner))
	switch {
	case whole:
	case !mayLogIn:
		dir = ""
	default:
		launcher.enter("running its account's profile, for the variables in its folder's name")
		env := append(jobenv.OfOwner(owner), loginOf(spec, owner)...)
		if dir, whole = expand(task.Script.Dir, append(env, expandAll(task.Script.Env, env, true)...)); !whole {
			return fmt.Errorf("%w: its name rests on a variable that is not set, as the job's id is not until the script begins", errNoFolder)
		}
	}
	task.Script.Dir = jobenv.Within(owner.HomeDir, dir)
	return nil
}

// loginOf makes no complaint about a guest's account that has no login shell, as it may well not.
func loginOf(spec *rows.WatchdogSpec, owner *user.User) []string {
	if spec.Order.Task.Script.Guest {
		if fields := passwdEntry(owner.Username); fields != nil && slices.Contains([]string{"nologin", "false"}, filepath.Base(strings.TrimSpace(fields[6]))) {
			return nil
		}
	}
	return loginEnvironment(spec, owner)
}

// overLogin returns a script's variables, laid over those of its owner's login shell.
func overLogin(spec *rows.WatchdogSpec, owner *user.User, dir string) []string {
	script := spec.Order.Task.Script
	if !script.Guest {
		return append(loginOf(spec, owner), script.Env...)
	}
	named := script.Env
	script.Env = loginOf(spec, owner)
	return append(script.Env, expandAll(named, environment(spec, owner, dir), false)...)
}
