package folder

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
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
	if err != nil || f.ClockConfirmed() {
		return err
	}
	// The replicas may run as another user.
	return errors.Join(WritePrivate(f.confirmedFile(), []byte(boot)), os.Chmod(f.confirmedFile(), 0o644))
}

// ClockConfirmed reports whether ConfirmClock has been called since the boot.
func (f Folder) ClockConfirmed() bool {
	confirmed, readErr := os.ReadFile(f.confirmedFile())
	boot, err := Boot()
	return err == nil && readErr == nil && boot == string(confirmed)
}

// ClockSynchronised reports whether this machine's kernel follows a time server.
func ClockSynchronised() bool {
	state, err := unix.Adjtimex(&unix.Timex{})
	return err == nil && state != unix.TIME_ERROR
}
