package pilot

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
)

// A lonely pilot's calls are never answered.
type lonely struct {
	core.Env
	last     *wire.PilotCall
	enquired bool
}

func (l *lonely) Call(call *wire.PilotCall)    { l.last = call }
func (l *lonely) Enquire()                     { l.enquired = true }
func (l *lonely) Ready() bool                  { return true }
func (l *lonely) Swept() bool                  { return true }
func (l *lonely) Missing() (string, core.Time) { return "", 0 }
func (l *lonely) Findings() *wire.Findings     { return nil }
func (l *lonely) File(*wire.PilotReceipt)      {}

func TestAPieceIsFrozenOnlyWhileBothTheBridgeAndSlurmAreLongSilent(t *testing.T) {
	clock := coretest.NewEnv(core.TimeOf(1000))
	env := &lonely{Env: clock}
	p := New(env, &wire.PilotTicket{}, "n0", nil)
	p.Advance()
	p.Obey(&wire.PilotOrders{Start: &wire.StartShare{
		Task: &wire.Task{Limit: int64(10 * time.Hour), Runtime: int64(9 * time.Hour)}, Lease: int64(10 * time.Hour),
		Window: &wire.Window{Incarnation: env.last.Incarnation, Opens: int64(clock.Time), Closes: int64(clock.Time.Add(core.StartDeadline))},
	}})
	for _, stage := range []struct {
		minutes              time.Duration
		slurmAnswers, frozen bool
	}{{30, true, false}, {10, false, false}, {2, false, true}, {1, true, false}} {
		for range stage.minutes * 60 {
			if env.enquired && stage.slurmAnswers {
				p.Affirm(clock.Time)
			}
			clock.Time, env.enquired = clock.Time.Add(time.Second), false
			p.Advance()
		}
		if share := env.last.Share; share.Phase != wire.ShareState_PHASE_RUNNING || (share.FrozenAt != 0) != stage.frozen {
			t.Fatalf("after %+v its share is %v", stage, share)
		}
	}
}

func (*lonely) Stage(*wire.StartShare) {}
