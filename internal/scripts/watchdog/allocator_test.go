package watchdog

import (
	"os"
	"syscall"
	"testing"
)

func TestACallerMustBeBelowTheWatchdogAndStillTheSameUser(t *testing.T) {
	self, parent, uid := int32(os.Getpid()), int32(os.Getppid()), uint32(os.Geteuid())
	for caller, want := range map[syscall.Ucred]bool{
		{Pid: self, Uid: uid}: true, {Pid: self, Uid: uid + 1}: false, {Pid: parent, Uid: uid}: false, {}: false,
	} {
		if isOurs(caller) != want {
			t.Errorf("%+v is ours: %v", caller, !want)
		}
	}
}
