package watchdog

import (
	"cmp"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"tutti/internal/scripts/step"
)

// handedWitness is the descriptor at which a launcher has the witness's socket.
const handedWitness = inherited + 2

// A witness is the socket of [step.Witness]. It has nothing to say but who listens.
type witness struct {
	*socket
	// file is for the launcher.
	file *os.File
}

func openWitness(mark string) (*witness, error) {
	s, err := openSocket(step.Witness(mark), func(*net.UnixConn) {})
	if err != nil {
		return nil, err
	}
	var twin int
	if closed := s.raw.Control(func(fd uintptr) { twin, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); cmp.Or(closed, err) != nil {
		return nil, os.NewSyscallError("fcntl", cmp.Or(closed, err))
	}
	return &witness{s, os.NewFile(uintptr(twin), "witness")}, nil
}

// signWitness is for a launcher that has become the owner. Linux tells callers who last called listen.
func signWitness() {
	_ = syscall.Listen(handedWitness, unix.SOMAXCONN) // It fails only for what is not a bound socket.
}
