package batchjob

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
	"tutti/internal/scripts/watchdog"
)

// An account's profile may take longer than a start allows. So a pilot whose script may need that runs it on the way to its gate.

// profilePatience is less than the time that a pilot has to come to its gate, so that its owner is told the cause.
const profilePatience = 100 * time.Second

func (f *flight) takeProfile() {
	late := time.AfterFunc(profilePatience, func() {
		f.post(func() {
			f.pilot.Fail(fmt.Sprintf("looking its owner up and running their login profile took over %.0f s", profilePatience.Seconds()))
		})
	})
	defer late.Stop()
	keeper, profile := step.Self(Word, profileWord, f.dir), &watchdog.Profile{}
	keeper.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, noInput := keeper.StdinPipe()
	output, noOutput := keeper.StdoutPipe()
	err := errors.Join(noInput, noOutput)
	if err == nil {
		err = keeper.Start()
	}
	if err == nil {
		err = gob.NewDecoder(output).Decode(profile)
	}
	f.post(func() {
		if err != nil {
			f.pilot.Fail("it could not run its owner's login profile: " + err.Error())
		} else {
			f.profile, f.profileKeeper = profile, input
		}
	})
}

// keepProfile is a process that prints the profile, and ends whatever that has started once its input ends, as it does with
// the pilot. An ssh-agent leaves its parent and hides its variables, so only an ancestor can find it.
func keepProfile(dir string) error {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGPIPE)
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	go func() {
		profile := watchdog.OwnProfile(filepath.Base(dir))
		for ; profile == nil; profile = watchdog.OwnProfile(filepath.Base(dir)) {
			time.Sleep(time.Second) // The node's directory service may be away.
		}
		_ = gob.NewEncoder(os.Stdout).Encode(profile) // Only a pilot that has gone does not read it.
	}()
	_, err := io.Copy(io.Discard, os.Stdin)
	for found := true; found; time.Sleep(guardNap / 10) {
		found = false
		for _, p := range ownProcesses() {
			found = p.PPID == os.Getpid() && syscall.Kill(p.PID, syscall.SIGKILL) == nil || found
		}
	}
	return err
}

// giveProfile has an order use that, if there is one. Under a plain account a guest also gets what that account's own sbatch would
// pass on, but no laxer a umask than it has named. Elsewhere the profile began with the bridge's umask, which means nothing.
func (f *flight) giveProfile(order *wire.StartShare) {
	script, profile := order.GetTask().GetScript(), f.profile
	if profile == nil || script == nil {
		return
	}
	for _, entry := range profile.Env {
		order.Setting.LoginEnv = append(order.Setting.LoginEnv, []byte(entry))
	}
	if script.Guest && f.ticket.Account != "" && profile.Process != nil {
		gid, umask := script.Gid, script.GetUmask()
		profile.Process.Give(script, jobenv.UsualLimits)
		script.Gid, script.Umask = gid, new(umask|script.GetUmask())
	}
}
