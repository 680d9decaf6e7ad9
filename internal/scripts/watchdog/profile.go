package watchdog

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tutti/internal/contract/rows"
	"tutti/internal/scripts/jobenv"
)

// restorePath puts Slurm's commands first again.
const restorePath = "PATH=$TUTTI_LINKS:$PATH; unset TUTTI_LINKS"

// bashStart reads the files that a login bash would, in its order. Bash itself runs nothing of ours
// after them if the profile sets BASH_ENV, as that of Lmod does.
//
// Each "!" keeps a file's last status from ending a shell in which it has set -e. Under -u, an unset
// variable ends all the start-up files, and so a trap then mends PATH before the script's first command.
const bashStart = `if [ -n "$TUTTI_BASH_ENV" ]; then BASH_ENV=$TUTTI_BASH_ENV; else unset BASH_ENV; fi
unset TUTTI_BASH_ENV
case $- in *T*) ;; *u*)
	set -T
	trap 'if [ "${BASH_SOURCE-}" = "$0" ]; then trap - DEBUG; set +T; if [ "${TUTTI_LINKS-}" ]; then ` + restorePath + `; fi; fi' DEBUG
esac
if [ -r /etc/profile ]; then ! . /etc/profile; fi
if [ -r ~/.bash_profile ]; then ! . ~/.bash_profile
elif [ -r ~/.bash_login ]; then ! . ~/.bash_login
elif [ -r ~/.profile ]; then ! . ~/.profile
fi
if eval "[ -r \"${BASH_ENV-}\" ]"; then eval "! . \"$BASH_ENV\"; :"; fi
` + restorePath + "\n"

// outlastProfile keeps Slurm's commands on the PATH of a script that starts with a line such as
// "#!/bin/bash -l", whose profile may set PATH afresh. It returns the program and the environment to run that with.
func outlastProfile(spec *rows.WatchdogSpec, program, env []string) (newProgram, newEnv []string, err error) {
	start, options := program[:1], program[1:]
	if words := strings.Fields(strings.Join(options, " ")); filepath.Base(program[0]) == "env" && len(words) > 2 && words[0] == "-S" {
		start, options = []string{program[0], words[1]}, words[2:]
	}
	has := func(letter, word string) bool {
		return slices.ContainsFunc(options, func(o string) bool {
			return o == word || strings.HasPrefix(o, "-") && !strings.HasPrefix(o, "--") && strings.Contains(o, letter)
		})
	}
	// An interactive bash reads no BASH_ENV, and no option can follow "--".
	if spec.Links == "" || !has("l", "--login") || has("i", "--") {
		return program, env, nil
	}
	links := "TUTTI_LINKS=" + jobenv.Commands(env, spec.Links)
	switch shell := start[len(start)-1]; {
	case filepath.Base(shell) == "bash" && !has("p", "--posix") && !slices.Contains(options, "--noprofile"):
		file := filepath.Join(spec.Scratch, "bash-env")
		env = jobenv.Merge(env, []string{links, "TUTTI_BASH_ENV=" + jobenv.Value(env, "BASH_ENV"), "BASH_ENV=" + file})
		return slices.Concat(start, []string{"--noprofile"}, options), env, os.WriteFile(file, []byte(bashStart), 0o600)
	case isDash(shell, env):
		return slices.Concat(start, options, []string{"-c", restorePath + `; . "$0"`}), jobenv.Merge(env, []string{links}), nil
	}
	return program, env, nil
}

// isDash reports whether a shell is dash under some name. Other shells treat a script that they source differently.
func isDash(shell string, env []string) bool {
	paths := []string{shell}
	if !strings.Contains(shell, "/") {
		paths = nil
		for _, dir := range filepath.SplitList(jobenv.Value(env, "PATH")) {
			paths = append(paths, filepath.Join(dir, shell))
		}
	}
	for _, path := range paths {
		if program, err := filepath.EvalSymlinks(path); err == nil {
			return filepath.Base(program) == "dash"
		}
	}
	return false
}
