package watchdog

import (
	"fmt"
	"strings"
	"testing"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

func TestAnAccountThatIsNotFoundCostsATryAndAPauseButNotTheJob(t *testing.T) {
	for _, name := range []string{"no-such-user", "0"} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, "true")
			r.order.Task.User = name
			end := r.run(wire.Outcome_OUTCOME_NOT_STARTED)
			if end.Ran || !end.CostsTry || !strings.Contains(end.Detail, fmt.Sprintf("no account named %q", name)) || strings.Contains(end.Detail, "/") {
				t.Errorf("got %v", end)
			}
			if took := core.Time(end.Ended).Sub(core.Time(r.order.Window.Opens)); took < lookupPatience {
				t.Errorf("it gave up after %v", took)
			}
		})
	}
}

func TestANodeThatCannotFindTheAccountDoesNotStandByForAJobWithAnotherTry(t *testing.T) {
	r := newRig(t, "")
	r.order.Task.User, r.order.Task.Script, r.order.Setting = "no-such-user", nil, &wire.Setting{Host: "127.0.0.1"}
	r.scripts.Start(r.order)
	if got := r.await(func(s *wire.ShareState) bool { return s.Ran || s.Ended != 0 }); got.Ran || !got.CostsTry {
		t.Errorf("got %v", got)
	}
}
