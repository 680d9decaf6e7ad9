package parent

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

func TestNoAnswerSaysThatAWorkflowRunsWhileItsClusterIsSlowToSave(t *testing.T) {
	keyed := func() *tuttiv1.JobSpec {
		s := spec("a", "b")
		s.Key = "k"
		return s
	}
	for name, request := range map[string]proto.Message{
		"get":    &tuttiv1.GetRequest{Id: first},
		"signal": &tuttiv1.SignalRequest{Id: first, Signal: &tuttiv1.Signal{Number: int32(syscall.SIGUSR1)}},
		"repeat": &tuttiv1.SubmitRequest{Spec: keyed()},
	} {
		for _, lag := range []time.Duration{time.Second, 4 * time.Second} {
			r := newRig(t)
			r.decided(keyed())
			r.until(98)
			r.report(a, ready(a))
			r.report(b, ready(b))
			r.until(100)
			r.report(a, running(a, core.LeaseStep))
			r.report(b, running(b, core.LeaseStep))
			r.env.HeardAt = map[core.Peer]core.Time{{Group: b}: r.env.Now().Add(-lag)}
			err := r.call("ann", request).Err
			if refused := err != nil && strings.Contains(err.Error(), "too slow"); refused != (lag > mostLag) || !refused && err != nil {
				t.Errorf("%s, with news %v late: the answer is %v", name, lag, err)
			}
		}
	}
}
