package record

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Now reads this machine's boot-time clock.
func Now() float64 {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(err)
	}
	return float64(now.Nano()/1000) / 1e6
}

// ClockName names the clock that Now reads. Each boot of a machine has its own.
func ClockName() (string, error) {
	host, err := os.Hostname()
	if err != nil {
		return "", err
	}
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return fmt.Sprintf("%s/%.8s", host, boot), err
}

// Duration converts seconds.
func Duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// Sleep waits for some seconds, and reports whether ctx has outlasted them.
func Sleep(ctx context.Context, seconds float64) bool {
	select {
	case <-ctx.Done():
	case <-time.After(Duration(seconds)):
	}
	return ctx.Err() == nil
}
