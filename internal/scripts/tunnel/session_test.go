package tunnel

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestAFlushOutlastsTheFramesThatItsPingsPass(t *testing.T) {
	const queued = 7
	var sent atomic.Uint64
	var arrived uint64
	flush(func() (time.Duration, error) {
		arrived = sent.Load()
		sent.Store(min(arrived+1, queued))
		return 0, nil
	}, &sent)
	if arrived != queued {
		t.Errorf("%d of %d frames have arrived", arrived, queued)
	}
}
