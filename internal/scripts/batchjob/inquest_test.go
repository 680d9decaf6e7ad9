package batchjob

import (
	"os"
	"testing"
	"time"
)

func TestAGuardLeavesOnceItsStepsDaemonHasDied(t *testing.T) {
	left := make(chan bool)
	go func() {
		new(vigil).awaitEnd(nil, os.Getppid()+1)
		close(left)
	}()
	select {
	case <-left:
	case <-time.After(time.Minute):
		t.Error("it is still there")
	}
}
