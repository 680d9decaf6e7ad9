package store

import (
	"os"
	"syscall"
	"time"
)

var slowBy, _ = time.ParseDuration(os.Getenv("X_DISK"))

func slow() {
	if slowBy > 0 {
		ts := syscall.NsecToTimespec(int64(slowBy))
		for syscall.Nanosleep(&ts, &ts) != nil {
		}
	}
}
