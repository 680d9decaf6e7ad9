package watchdog

import (
	"strings"
	"testing"
	"time"
)

func TestAProgramDoesNotStartAfterItsTime(t *testing.T) {
	program, work := install(t, "#!/bin/sh\ntouch $WORK/ran")
	if got := RunProgramBy(Now(), t.TempDir(), program, unlogged, nil); !strings.Contains(got, "too late") || folder(work).has("ran") {
		t.Fatalf("after its time, it gave %q", got)
	}
	if got := RunProgramBy(Now().Add(time.Hour), t.TempDir(), program, unlogged, nil); got != "" || !folder(work).has("ran") {
		t.Errorf("in time, it gave %q", got)
	}
}
