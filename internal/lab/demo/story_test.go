package demo

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/lab/apitest"
)

// An expiring context passes its deadline when it is cancelled.
type expiring struct{ context.Context }

func (e expiring) Err() error { return context.Cause(e.Context) }

func TestOnlyAnOpenSitesVisitorsMayDelayOrCancelTheDemosWorkflow(t *testing.T) {
	for _, state := range []tuttiv1.State{tuttiv1.State_STATE_WAITING, tuttiv1.State_STATE_CANCELLED, tuttiv1.State_STATE_FAILED} {
		for _, stay := range []io.Reader{nil, strings.NewReader("")} {
			ctx, expire := context.WithCancelCause(t.Context())
			var looks atomic.Int32
			site := apitest.Start(t, func(apitest.Call) (proto.Message, error) {
				if looks.Add(1) > 1 {
					expire(context.DeadlineExceeded)
				}
				return &tuttiv1.GetResponse{Job: &tuttiv1.Job{Summary: &tuttiv1.Summary{State: state}, History: []*tuttiv1.Event{{}}}}, nil
			})
			c, err := client.Open(site.Credential)
			if err != nil {
				t.Fatal(err)
			}
			err = (&story{out: io.Discard, stay: stay}).watch(expiring{ctx}, c, 1000, func() {})
			if excused := stay != nil && state != tuttiv1.State_STATE_FAILED; (err == nil) != excused {
				t.Errorf("a workflow that is %v, with a stay of %v, gives %v", state, stay, err)
			}
			c.Close()
			expire(nil)
		}
	}
}
