package step

import (
	"crypto/rand"
	"net"
	"os"
	"runtime"
	"syscall"
	"testing"
)

// listenAs listens with another user's id, which it gives to one thread for the moment.
func listenAs(t *testing.T, user uintptr, address *net.UnixAddr) {
	const same = ^uintptr(0)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if _, _, errno := syscall.RawSyscall(syscall.SYS_SETRESUID, same, user, same); errno != 0 || os.Getuid() != 0 {
		t.Skip("this needs root")
	}
	listener, err := net.ListenUnix("unix", address)
	if _, _, errno := syscall.RawSyscall(syscall.SYS_SETRESUID, same, 0, same); errno != 0 || err != nil {
		t.Fatal(errno, err)
	}
	t.Cleanup(func() { listener.Close() })
}

func TestAnotherUserIsNotTakenForTheWatchdog(t *testing.T) {
	for user, trusted := range map[uintptr]bool{0: true, 65533: false} {
		mark := rand.Text()
		listenAs(t, user, Allocator(mark))
		listenAs(t, user, Witness(mark))
		alone := rand.Text()
		if listenAs(t, user, Allocator(alone)); Stopping(alone) == trusted {
			t.Errorf("with user %d listening and no witness, the job is being stopped: %v", user, trusted)
		}
		conn, err := DialAllocator(mark)
		if err == nil {
			conn.Close()
		}
		if (err == nil) != trusted || Stopping(mark) == trusted {
			t.Errorf("with user %d listening, a dial gives %v, and the job is being stopped: %v", user, err, Stopping(mark))
		}
	}
}
