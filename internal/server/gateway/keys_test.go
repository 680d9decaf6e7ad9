package gateway

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tutti/api/tuttiv1"
)

// A slowSeeker finds no job, and takes a time over each key.
type slowSeeker struct {
	Seeker
	takes time.Duration
}

func (s slowSeeker) Seek(ctx context.Context, _ *tuttiv1.SubmitRequest) (*tuttiv1.Summary, error) {
	select {
	case <-time.After(s.takes):
	case <-ctx.Done():
	}
	return nil, ctx.Err()
}

func TestALargeBatchOfKeysIsRefusedOnlyIfTheOtherSchedulersAreSilent(t *testing.T) {
	t.Parallel()
	requests := slices.Repeat([]*tuttiv1.SubmitRequest{{Spec: &tuttiv1.JobSpec{Key: "k"}}}, 10_000)
	for _, takes := range []time.Duration{time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			g, began := &Gateway{seek: slowSeeker{takes: takes}}, time.Now()
			answers := g.seekKeys(context.WithValue(t.Context(), visitKey{}, &visit{}), requests...)
			silent := takes > seekPatience
			if i := slices.IndexFunc(answers, func(a answer) bool { return a.given() != silent }); i >= 0 || silent && time.Since(began) > seekPatience {
				t.Errorf("with %v for each key, number %d is wrong after %v", takes, i, time.Since(began))
			}
		})
	}
}
