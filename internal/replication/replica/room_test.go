package replica_test

import (
	"fmt"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestARetryReachesTheSchedulerOnAFullDisk(t *testing.T) {
	g := running(t, 1)
	g.submit(1)
	g.leader().setFreeSpace(1 << 20)
	retry := &tuttiv1.SubmitRequest{Spec: &tuttiv1.JobSpec{Key: fmt.Sprint("key", g.ledger.sent)}}
	if err := g.wait(g.ledger.call(g.settle(time.Second), retry)).err; err != nil {
		t.Errorf("the retry ended with %v", err)
	}
}
