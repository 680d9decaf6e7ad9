package replica_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAFollowerWhoseDiskHangsIsNotHealthy(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	hung := g.followers()[0]
	hung.diskDelay = time.Minute
	g.submit(1)
	g.run(15 * time.Second)
	if warnings := g.status().Warnings; hung.replica.Ailment() == nil || !strings.Contains(fmt.Sprint(warnings), "hangs") {
		t.Errorf("its ailment is %v, and the warnings are %q", hung.replica.Ailment(), warnings)
	}
	hung.diskDelay = time.Millisecond
	g.await(2*time.Minute, "its health", func() bool { return hung.replica.Ailment() == nil })
}
