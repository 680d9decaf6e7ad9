package sim

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/fleet"
)

// A machine that is switched off stays so for offFor, beside any fault that it has. That takes usualSwitching.
const (
	offFor         = 60
	usualSwitching = 5 * time.Second
)

// A Switching is how one run of a cluster's power_off program goes.
type Switching struct {
	Takes time.Duration
	// Works says that the machine goes off, and Confirms that the program says so.
	Works, Confirms bool
}

// powerSwitch stands for the admin's program, which goes on if its leader does not.
func (s *Sim) powerSwitch(env core.SchedulerEnv, group int) fleet.PowerSwitch {
	return func(agent int, nodes string, startBy core.Time, done func(words string)) {
		if env.Now() > startBy {
			env.Background(func() {}, func() { done("it was too late to start it") })
			return
		}
		how := Switching{usualSwitching, true, true}
		if s.options.Switching != nil {
			how = s.options.Switching(nodes)
		}
		s.logf("%s runs power_off for %s: %+v", s.site.GroupName(group), nodes, how)
		s.delay(how.Takes, func() {
			words := "no answer from the machine's controller"
			if how.Works && !s.stopped {
				s.Strike(&trace.Line{NodeDown: s.site.Sliced().Resolve(nodes), How: trace.Die, For: offFor}, core.Addr{Peer: core.Peer{Group: group, Agent: agent}})
				if how.Confirms {
					words = ""
				}
			}
			env.Background(func() {}, func() { done(words) })
		})
	}
}
