package login

import (
	"fmt"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// BatchMode reaches only the ssh that is given it. One that goes to a jump host would answer a prompt with an empty password,
// which locks accounts. But it inherits the environment, so this program is what every ssh asks, and it ends them instead.

// promptMark begins its complaint.
const promptMark = "ssh asks for an answer, which Tutti never gives"

func askpassOf(pid any) string { return fmt.Sprint("/proc/", pid, "/exe") }

// withAskpass returns the environment for an ssh that leads a session. Before version 8.4, it asks a program only if it has a display.
func withAskpass() []string {
	return append(append([]string{"DISPLAY=none"}, os.Environ()...), "SSH_ASKPASS="+askpassOf(os.Getpid()), "SSH_ASKPASS_REQUIRE=force")
}

// ExitIfAskpass returns unless such an ssh has started this process.
func ExitIfAskpass() {
	if len(os.Args) != 2 || os.Args[0] != os.Getenv("SSH_ASKPASS") || !strings.HasPrefix(os.Args[0], "/proc/") {
		return
	}
	if strings.HasPrefix(os.Args[1], "Enter passphrase for key") {
		os.Exit(1) // That sends nothing, and ssh goes on to the next key.
	}
	// A notice, such as to touch a key, needs no answer.
	if first, err := unix.Getsid(0); err == nil && os.Getenv("SSH_ASKPASS_PROMPT") != "none" {
		// The standard error of a jump host's ssh may lead nowhere.
		if complaint, err := os.OpenFile(fmt.Sprint("/proc/", first, "/fd/2"), os.O_WRONLY|os.O_APPEND, 0); err == nil {
			fmt.Fprintf(complaint, "\n%s (%s): open a shared connection\n", promptMark, strings.Join(strings.Fields(os.Args[1]), " "))
		}
		_ = syscall.Kill(0, syscall.SIGKILL) // This process is one of them.
	}
	os.Exit(0)
}
