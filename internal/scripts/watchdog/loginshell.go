package watchdog

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// A Profile is what an account's login shell gives the programs that it starts.
type Profile struct {
	Env []string
	// Process has its umask and limits, or is nil if the shell failed.
	Process *jobenv.Process
}

// OwnProfile runs that of this process's account, in its home and with a mark. It returns nil if the account cannot be looked up.
// If the shell gives nothing, a script's launch tries again, and says why.
func OwnProfile(mark string) *Profile {
	owner, err := findOwner(AccountName(strconv.Itoa(os.Geteuid())))
	if err != nil {
		return nil
	}
	home := owner.HomeDir
	if unix.Access(home, unix.X_OK) != nil {
		home = ""
	}
	profile, _ := runProfile(&rows.WatchdogSpec{Scratch: mark}, owner, home)
	return profile
}

// LoginEnvOf returns the variables that a pilot or an agent has taken from the profile before the start, or nil.
func LoginEnvOf(order *wire.StartShare) (env []string) {
	for _, entry := range order.GetSetting().GetLoginEnv() {
		env = append(env, string(entry))
	}
	return env
}

// ownLogin is this process's one run of its owner's profile. It is zero before that.
var ownLogin struct {
	profile *Profile
	err     error
	took    time.Duration
}

// loginEnvironment returns the variables of the owner's login shell. If that fails, the
// script runs without them, as it would after a broken profile.
func loginEnvironment(spec *rows.WatchdogSpec, owner *user.User) []string {
	if env := LoginEnvOf(spec.Order); env != nil {
		return env
	}
	if began := Now(); ownLogin.profile == nil {
		launcher.noteProfile()
		ownLogin.profile, ownLogin.err = runProfile(spec, owner, "")
		ownLogin.took = Now().Sub(began)
	}
	if ownLogin.err != nil {
		warn(ownLogin.err) // Before its gate, a launcher has no output.
	}
	return slices.Clone(ownLogin.profile.Env)
}

func runProfile(spec *rows.WatchdogSpec, owner *user.User, dir string) (*Profile, error) {
	shell := "/bin/sh"
	if fields := passwdEntry(owner.Username); fields != nil {
		shell = cmp.Or(strings.TrimSpace(fields[6]), shell)
	}
	// A profile may print anything before the mark. The dash makes a login shell of any kind.
	cmd := &exec.Cmd{
		Path: shell, Args: []string{"-" + filepath.Base(shell), "-c", "/bin/echo $" + step.MarkName + "; /usr/bin/env -0; /bin/cat /proc/self/status /proc/self/limits"},
		Env: append(jobenv.OfOwner(owner), "SHELL="+shell, mark(spec)), Dir: dir,
		// A profile may leave a daemon with the pipe open.
		WaitDelay: 100 * time.Millisecond,
	}
	output, err := cmd.Output()
	_, text, found := strings.Cut(string(output), filepath.Base(spec.Scratch)+"\n")
	if !found {
		return &Profile{}, fmt.Errorf("the login shell %s gave no environment: %w", shell, cmp.Or(err, os.ErrNotExist))
	}
	entries := strings.Split(text, "\x00")
	last := len(entries) - 1
	return &Profile{Process: readProcess(entries[last]), Env: slices.DeleteFunc(entries[:last], func(entry string) bool {
		name, _, ok := strings.Cut(entry, "=")
		return !ok || slices.Contains([]string{"_", "OLDPWD", "SHLVL", step.MarkName}, name)
	})}, nil
}

var (
	umaskLine = regexp.MustCompile(`(?m)^Umask:\s+([0-7]+)$`)
	// Linux lists the limits in the order of their numbers, each with its soft one first.
	limitLine = regexp.MustCompile(`(?m)^Max [a-z ]+? +(\d+|unlimited) `)
)

// readProcess returns nil unless some text has the status and the limits of one.
func readProcess(text string) *jobenv.Process {
	match := umaskLine.FindStringSubmatch(text)
	if match == nil {
		return nil
	}
	umask, _ := strconv.ParseUint(match[1], 8, 32) // Linux wrote it.
	p := &jobenv.Process{Umask: uint32(umask), Limits: jobenv.Limits{}}
	for number, line := range limitLine.FindAllStringSubmatch(text, -1) {
		soft, err := strconv.ParseUint(line[1], 10, 64)
		if err != nil {
			soft = unix.RLIM_INFINITY
		}
		p.Limits[int32(number)] = soft
	}
	return p
}
