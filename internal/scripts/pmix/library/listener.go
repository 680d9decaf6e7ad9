package library

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/pmix/loopback"
)

// guardListener finds the one socket on which this process listens, and keeps strangers from it.
// Folder is one that only the owner can enter.
func guardListener(folder string) (*wire.PmixReady, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	open, err := self.FileDescriptors()
	for _, fd := range open {
		listens, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_ACCEPTCONN) // Most are not sockets.
		address, _ := unix.Getsockname(int(fd))
		at, ok := address.(*unix.SockaddrInet4)
		if !ok || listens != 1 {
			continue
		}
		if key := rand.Text(); loopback.Sign(int(fd), key) == nil {
			return &wire.PmixReady{Port: int32(at.Port), Signature: key}, nil
		}
		path := filepath.Join(folder, "server")
		if err := moveListener(int(fd), path); err != nil {
			return nil, fmt.Errorf("cannot keep other users from libpmix: %w", err)
		}
		return &wire.PmixReady{Socket: path}, nil
	}
	return nil, errors.Join(errors.New("libpmix does not listen on IPv4"), err)
}

// moveListener is for a kernel that cannot sign packets. It shuts the port, and leaves
// libpmix a socket at a path under the same descriptor.
func moveListener(fd int, path string) error {
	port, err := unix.Dup(fd)
	if err != nil {
		return err
	}
	defer unix.Close(port) //nolint:errcheck // Nothing was written.
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket) //nolint:errcheck // The same.
	// The thread that waits at the port would keep it open.
	return cmp.Or(unix.Bind(socket, &unix.SockaddrUnix{Name: path}), unix.Listen(socket, unix.SOMAXCONN),
		unix.Dup3(socket, fd, unix.O_CLOEXEC), unix.Shutdown(port, unix.SHUT_RDWR))
}
