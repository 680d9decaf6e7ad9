package staging

import (
	"fmt"
	"testing"

	"tutti/internal/contract/knownbug"
)

func TestARunningJobsUnfinishedFileDoesNotReplaceAGoodOne(t *testing.T) {
	home, submit := newJobs(t)
	fill(t, home, "out/b", "good")
	first := submit("a", "", "out").starts()
	submit("a", "", "out").starts().writes("out/b", "half")
	first.writes("out/a", "whole").completes()
	var wrong error
	if text := textsIn(t, home)["out/b"]; text != "good" {
		wrong = fmt.Errorf("the file at home has %q", text)
	}
	knownbug.Expect(t, "T66-8", wrong)
}

func TestAHostsLimitCoversAllOfAGuestsInputs(t *testing.T) {
	home, submit := newJobs(t)
	write(t, home, "data", 2000, 0o644)
	wrong := fmt.Errorf("two pieces have staged %d bytes under a limit of 3000", 2*2000)
	for _, dir := range []string{"a", "b"} {
		r := submit(dir, "data", "").rig(false)
		if r.to.Order.Limit = 3000; r.try().Trouble != "" {
			wrong = nil
		}
	}
	knownbug.Expect(t, "D58-2", wrong)
}
