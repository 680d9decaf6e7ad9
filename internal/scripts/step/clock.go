package step

import (
	"golang.org/x/sys/unix"

	"tutti/internal/contract/core"
)

// Now reads CLOCK_BOOTTIME, the clock of every time in an order. It never steps,
// and it runs while the machine is suspended.
func Now() core.Time {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &t); err != nil {
		panic("reading CLOCK_BOOTTIME: " + err.Error())
	}
	return core.Time(t.Nano())
}
