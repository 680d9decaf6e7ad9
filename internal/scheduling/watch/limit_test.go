package watch

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A warnedKernel notes when its script is warned.
type warnedKernel struct {
	Kernel
	now, warned core.Time
}

func (k *warnedKernel) Now() core.Time       { return k.now }
func (k *warnedKernel) Warn(*tuttiv1.Signal) { k.warned = k.now }
func (*warnedKernel) Publish()               {}
func (*warnedKernel) Begin()                 {}

func TestAWarningThatFallsDueInAScriptsWaitComesOnceItHasBegun(t *testing.T) {
	t.Parallel()
	const second = core.Time(time.Second)
	k, script := &warnedKernel{}, &tuttiv1.Script{Warning: &tuttiv1.Warning{Before: 20}}
	w := New(k, &wire.StartShare{Window: &wire.Window{}, Task: &wire.Task{Limit: int64(24 * second), Waits: true, Script: script}})
	w.Launched(&wire.ShareState{Started: 1})
	for ; k.now < 24*second; k.now += second {
		if k.now == 8*second {
			w.Cue()
		}
		w.coordinate()
		w.warn()
	}
	if want := (8 * second).Add(SoonestWarning); k.warned != want {
		t.Errorf("it was warned after %v", k.warned.Sub(0))
	}
}
