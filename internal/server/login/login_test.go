package login

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tutti/internal/contract/site"
)

func TestReaperCancelsOnlyIfNoOtherConnectionIsMade(t *testing.T) {
	const patience = 10 * time.Minute
	for name, test := range map[string]struct {
		// meanwhile happens just before the time is up. The first few cancels fail.
		meanwhile func(file string) error
		failures  int
		want      []time.Duration
	}{
		"nobody connects":        {meanwhile: func(string) error { return nil }, want: []time.Duration{patience}},
		"another connects":       {meanwhile: func(file string) error { return os.WriteFile(file, []byte("new"), 0o600) }},
		"the file is removed":    {meanwhile: os.Remove, want: []time.Duration{patience}},
		"the controller is down": {meanwhile: os.Remove, failures: 2, want: []time.Duration{patience, patience + retryPause, patience + 2*retryPause}},
	} {
		t.Run(name, func(t *testing.T) {
			file := filepath.Join(t.TempDir(), "addresses")
			synctest.Test(t, func(t *testing.T) {
				began, errs := time.Now(), make(chan error, 1)
				var tries []time.Duration
				time.AfterFunc(patience-time.Second, func() { errs <- test.meanwhile(file) })
				err := errors.Join(os.WriteFile(file, []byte("old"), 0o600), reapUnlessRewritten(file, patience, func() error {
					if tries = append(tries, time.Since(began)); len(tries) <= test.failures {
						return errors.New("no answer")
					}
					return nil
				}), <-errs)
				if err != nil || !slices.Equal(tries, test.want) {
					t.Errorf("it tried at %v and returned %v, want %v", tries, err, test.want)
				}
			})
		})
	}
}

// failureThrough returns why a link fails whose ssh is a script.
func failureThrough(t *testing.T, script string, settings site.Slurm) string {
	dir := t.TempDir()
	if err := os.WriteFile(dir+"/ssh", []byte("#!/bin/sh\n"+script+"\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	t.Setenv("HOME", dir)
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	settings.Login.SSH = "far"
	_, err := NewLink(ctx, Bridge{Settings: settings}, slog.New(slog.DiscardHandler)).Account()
	if err == nil {
		t.Fatal("it connected")
	}
	return err.Error()
}

func TestFailureToConnectSaysWhy(t *testing.T) {
	notAFolder := filepath.Join(t.TempDir(), "it's a file")
	if err := os.WriteFile(notAFolder, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		script   string
		settings site.Slurm
		want     string
	}{
		{`printf 'A banner\n\033[2JHost key verification failed.\r\n' >&2; exit 255`, site.Slurm{}, `cannot use the login node far: \x1b[2JHost key verification failed.`},
		{"echo Welcome; echo '" + lacksMark + "ppc64le'; cat >/dev/null", site.Slurm{}, "it is a machine of the kind ppc64le"},
		{"exec bash -s", site.Slurm{Login: site.Login{Folder: notAFolder}}, "Not a directory"},
		{"exec bash -s", site.Slurm{Program: "/no/such/tutti"}, "/no/such/tutti"},
	} {
		if got := failureThrough(t, test.script, test.settings); !strings.Contains(got, test.want) {
			t.Errorf("got %q, want %q", got, test.want)
		}
	}
}
