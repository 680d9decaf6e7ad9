package daemon

import (
	"os"
	"syscall"
	"time"
)

type lateSend struct {
	at time.Time
	f  func()
}

var lateBy, _ = time.ParseDuration(os.Getenv("X_NET"))
var lates = make(chan lateSend, 1<<14)

func init() {
	if lateBy > 0 {
		go func() {
			for l := range lates {
				for d := time.Until(l.at); d > 0; d = time.Until(l.at) {
					ts := syscall.NsecToTimespec(int64(d))
					syscall.Nanosleep(&ts, nil)
				}
				l.f()
			}
		}()
	}
}
func late(f func()) {
	if lateBy == 0 {
		f()
		return
	}
	lates <- lateSend{time.Now().Add(lateBy), f}
}
