package staging

import (
	"fmt"
	"testing"

	"tutti/internal/contract/knownbug"
)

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
