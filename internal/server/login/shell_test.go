package login

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

// ownWords is all that this program says as a login node's.
const ownWords = "the bridge's own program ran"

func TestMain(m *testing.M) {
	if ExitIfAskpass(); len(os.Args) > 1 && os.Args[1] == Word {
		fmt.Fprintln(os.Stderr, ownWords)
		os.Exit(1)
	}
	m.Run()
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestNoSSHGoesOnAfterAPrompt(t *testing.T) {
	answered := filepath.Join(t.TempDir(), "answered")
	got := failureThrough(t, `sh -c 'exec 2>/dev/null; "$SSH_ASKPASS" "Password: "; echo >`+answered+`'; exit 255`, site.Slurm{})
	if _, err := os.Stat(answered); err == nil || !strings.Contains(got, promptMark+" (Password:)") {
		t.Errorf("it failed with %q, and looking for an answer gives %v", got, err)
	}
}

func TestSSHGoesOnPastAKeyThatIsLocked(t *testing.T) {
	if got := failureThrough(t, `"$SSH_ASKPASS" "Enter passphrase for key 'id_ecdsa': " || echo next key >&2; exit 255`, site.Slurm{}); !strings.HasSuffix(got, "next key") {
		t.Errorf("it failed with %q", got)
	}
}

func TestALoginNodeRunsOnlyTheBridgesOwnProgram(t *testing.T) {
	digest, err := ownDigest()
	check(t, err)
	for _, test := range []struct {
		folder, build os.FileMode
		want          string
	}{{0o755, 0o700, ownWords}, {0o777, 0o700, "another user could change"}, {0o700, 0o770, "another user could change"}} {
		folder := t.TempDir()
		build := filepath.Join(folder, fmt.Sprintf("%x", digest[:8]))
		check(t, os.Mkdir(build, 0o700))
		check(t, os.WriteFile(build+"/tutti", []byte("#!/bin/sh\necho another program ran >&2; exit 1\n"), 0o700))
		check(t, os.Chmod(build, test.build))
		check(t, os.Chmod(folder, test.folder))
		if got := failureThrough(t, "exec bash -s", site.Slurm{Login: site.Login{Folder: folder}}); !strings.Contains(got, test.want) {
			t.Errorf("with the modes %o and %o it says %q", test.folder, test.build, got)
		}
	}
}

// loginsOf counts those that a link makes while it is used in some way, through an ssh that only complains.
func loginsOf(t *testing.T, complaint string, use func(l *Link, dir string)) int {
	dir := t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\ncase $1 in -O) exec test -e %s/shared;; esac\nprintf . >>%[1]s/logins; echo '%s' >&2; exit 255\n", dir, complaint)
	check(t, os.WriteFile(dir+"/ssh", []byte(script), 0o700))
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		use(NewLink(ctx, Bridge{Settings: site.Slurm{Login: site.Login{SSH: "far"}}}, slog.New(slog.DiscardHandler)), dir)
		cancel()
		time.Sleep(time.Hour)
	})
	logins, err := os.ReadFile(dir + "/logins")
	check(t, err)
	return len(logins)
}

func scanFor(l *Link, d time.Duration) {
	for range d / time.Second {
		_, _ = l.Account()
		time.Sleep(time.Second)
	}
}

func TestRefusedLoginsGrowRareUntilAConnectionIsShared(t *testing.T) {
	const denied = "ann@far: Permission denied (publickey)."
	halfAnHour := func(l *Link, _ string) { scanFor(l, 30*time.Minute) }
	refused, unreached := loginsOf(t, denied, halfAnHour), loginsOf(t, "Network is unreachable", halfAnHour)
	shared := loginsOf(t, denied, func(l *Link, dir string) {
		halfAnHour(l, dir)
		_ = os.WriteFile(dir+"/shared", nil, 0o600) // The count shows.
		scanFor(l, 20*time.Second)
	})
	if refused > 9 || unreached < 30 || shared != refused+1 {
		t.Errorf("half an hour had %d refused logins, %d with a shared connection at its end, and %d with no network", refused, shared, unreached)
	}
}

func TestALookForAReceiptLogsInOnlyOnce(t *testing.T) {
	if logins := loginsOf(t, "Network is unreachable", func(l *Link, _ string) {
		go (&Machine{Link: l}).FindReceipt(&wire.Receipt{})
		time.Sleep(time.Hour)
	}); logins != 1 {
		t.Errorf("it made %d", logins)
	}
}
