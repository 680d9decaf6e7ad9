package login

import (
	"bytes"
	"encoding/gob"
	"io"
	"os"
	"syscall"
	"time"

	"tutti/internal/scripts/step"
	"tutti/internal/server/slurmcli"
)

// A reaper outlives its connection, and cancels the bridge's queued jobs unless another is made in time. That may be to
// another login node, so it goes by the address file. If the centre kills it first, each job leaves seconds after it has started.

const (
	// A reaper tries again after retryPause while the controller is down, mostTries times.
	retryPause = time.Minute
	mostTries  = 24 * 60
)

// startReaper returns its input, at whose end it begins to count.
func startReaper(bridge *Bridge, addressFile string) (io.Closer, error) {
	cmd := step.Self(Word, reapWord, addressFile)
	cmd.Env, cmd.SysProcAttr = os.Environ(), &syscall.SysProcAttr{Setsid: true}
	input, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	return input, gob.NewEncoder(input).Encode(bridge)
}

func reap(addressFile string) error {
	bridge := &Bridge{}
	if err := gob.NewDecoder(os.Stdin).Decode(bridge); err != nil {
		return err
	}
	slurm, err := slurmcli.ForLoginNode(bridge.Settings, bridge.Prefix)
	if err != nil {
		return err
	}
	_, _ = io.Copy(io.Discard, os.Stdin) // However it ends, the connection has.
	return reapUnlessRewritten(addressFile, bridge.Settings.Login.MaxOffline, slurm.CancelQueued)
}

// reapUnlessRewritten compares the file only with itself, since the login nodes' clocks may differ.
func reapUnlessRewritten(file string, patience time.Duration, cancel func() error) (err error) {
	last, _ := os.ReadFile(file) // Any that can be read later is then news.
	for range mostTries {
		for ; patience > 0; patience -= publishPeriod {
			time.Sleep(min(patience, publishPeriod))
			if now, err := os.ReadFile(file); err == nil && !bytes.Equal(now, last) {
				return nil
			}
		}
		if err, patience = cancel(), retryPause; err == nil {
			break
		}
	}
	return err
}
