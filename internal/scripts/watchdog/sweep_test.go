package watchdog

import (
	"os"
	"testing"
)

// The ids go round in seconds where there are 32,768, and a starved sweep takes as long.
func TestASweepFollowsTheIdsWhenTheyBeginAgain(t *testing.T) {
	t.Parallel()
	met, limit := false, pidLimit()
	s := sweep{member: func(p stat) bool {
		met = met || p.pid == 1
		return false
	}}
	if _, err := statOf(1); err != nil {
		t.Skip(err)
	}
	// No id is as high as the limit, so the newest is always on the other side.
	if s.chase(limit, limit+1); !met {
		t.Error("it did not go on with the lowest id")
	}
}

func TestAKillThatFindsNothingLooksAtEachProcessOnce(t *testing.T) {
	t.Parallel()
	looks := 0
	s := sweep{member: func(p stat) bool {
		if p.pid == os.Getpid() {
			looks++
		}
		return false
	}}
	// A sweep may fail on a crowded machine, and one that follows the ids past this process looks at it again.
	for range 20 {
		if looks = 0; s.kill() && looks == 1 {
			return
		}
	}
	t.Errorf("it looked at one %d times", looks)
}
