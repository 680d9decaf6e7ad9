package jobspec

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

func TestARunIsUnknownWithinFiveSecondsOfAnEndThatWasInFlight(t *testing.T) {
	const lastWord = core.Time(100 * time.Second)
	run, ended := &wire.RunStatus{Silence: &wire.Silence{Since: int64(lastWord)}}, lastWord.Add(-100*time.Millisecond)
	if Unknown(run, ended.Add(4*time.Second)) != nil || Unknown(run, ended.Add(5*time.Second)) == nil {
		t.Error("it is not running after 4 s, and unknown after 5")
	}
}
