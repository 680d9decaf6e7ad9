package folder

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/wire"
)

// Boot returns what tells this boot of this machine from every other.
func Boot() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
}

func (f Folder) confirmedFile() string { return f.join("clock-confirmed") }

// ConfirmClock records an admin's word that this machine's wall clock is right. It counts until the next boot.
func (f Folder) ConfirmClock() error {
	boot, err := Boot()
	if err != nil || f.AdminsWarrant() == wire.Warrant_WARRANT_CONFIRMED {
		return err
	}
	// The replicas may run as another user.
	return errors.Join(WritePrivate(f.confirmedFile(), []byte(boot)), os.Chmod(f.confirmedFile(), 0o644))
}

// ClockWarrant returns what vouches for this machine's wall clock.
func (f Folder) ClockWarrant() wire.Warrant {
	if state, err := unix.Adjtimex(&unix.Timex{}); err == nil && state != unix.TIME_ERROR {
		return wire.Warrant_WARRANT_SYNCHRONISED
	}
	return f.AdminsWarrant()
}

// AdminsWarrant is ClockWarrant for a clock of which the kernel can say nothing.
func (f Folder) AdminsWarrant() wire.Warrant {
	confirmed, readErr := os.ReadFile(f.confirmedFile())
	if boot, err := Boot(); err != nil || readErr != nil || boot != string(confirmed) {
		return wire.Warrant_WARRANT_UNSPECIFIED
	}
	return wire.Warrant_WARRANT_CONFIRMED
}
