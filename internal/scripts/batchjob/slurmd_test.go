package batchjob

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
)

func TestAGuardTellsWhatHasBecomeOfItsSlurmd(t *testing.T) {
	const first, later = "Boot time = 2027-01-01T08:00:00\nSlurmd PID = 7\n", "Boot time = 2027-01-01T08:00:00\nSlurmd PID = 8\n"
	for story, test := range map[string]struct {
		first, then string
		keepsSocket bool
		want        int64
	}{
		"it runs on":                {"Active Steps = NONE\n" + first, "Active Steps = 7.0\n" + first, true, slurmdSound},
		"it has died":               {first, "", false, slurmdDead},
		"it is back":                {first, later, false, slurmdBack},
		"it was only reconfigured":  {first, later, true, slurmdSound},
		"the site lets nobody call": {"", "", true, slurmdSound},
	} {
		socket, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		defer socket.Close()
		status := filepath.Join(t.TempDir(), "status")
		commands := fakeCommand(t, "scontrol", "cat "+status)
		must(t, os.Symlink(fakeCommand(t, "sinfo", fmt.Sprint("echo ", socket.Addr().(*net.TCPAddr).Port))+"/sinfo", commands+"/sinfo"))
		t.Setenv(commandsName, commands)
		must(t, os.WriteFile(status, []byte(test.first), 0o600))
		fate := watchSlurmd()
		fate() // The first call may have been slow.
		must(t, os.WriteFile(status, []byte(test.then), 0o600))
		if !test.keepsSocket {
			must(t, socket.Close())
		}
		if got := fate(); got != test.want {
			t.Errorf("if %s, the guard says %d, want %d", story, got, test.want)
		}
	}
}
