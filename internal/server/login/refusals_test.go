package login

import (
	"testing"
	"time"
)

func TestRefusedLoginsComeToAnEnd(t *testing.T) {
	// Each look for a shared connection is a process, so the time between tries is not waited out.
	logins := loginsOf(t, "ann@far: Permission denied (publickey).", func(l *Link, _ string) {
		l.refusals = mostRefusals - 1
		scanFor(l, time.Hour)
	})
	var all time.Duration
	for refusals := 1; refusals < mostRefusals; refusals++ {
		all += pauseAfter(refusals)
	}
	if logins != 1 || all < 48*time.Hour {
		t.Errorf("the last hour had %d logins, and the pauses before it took %v", logins, all)
	}
}
