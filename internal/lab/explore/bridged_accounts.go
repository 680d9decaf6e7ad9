package explore

import (
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/pilot"
)

// AccountSeeds is a bit of a seed that has [BridgedSeeds], and no urgent workflows. With it, some or all
// of the bridges have only a plain account, so their pilots wait in Slurm's queue.
const AccountSeeds = 1 << 33

// planAccounts takes their rights away, and gives some workflows a max_idle of their own.
func (r *bridgedRun) planAccounts(d dice) {
	all := d.chance(0.6)
	for i, c := range r.slurms {
		c.Conf.Settings.Unprivileged = all || i == 0 || d.chance(0.3)
	}
	// A partner that reserves its nodes needs its whole lead time.
	if all && len(r.slurms) == len(r.site.Clusters) && !r.hasPrograms() {
		for _, w := range r.workflows {
			w.spec.MaxIdle = pick[float64](d, 0, 60, 150)
		}
	}
	r.watchIdlePilots()
}

func (r *bridgedRun) hasPrograms() bool {
	for _, w := range r.workflows {
		for _, piece := range w.spec.Pieces {
			if piece.PrepareLimit != 0 {
				return true
			}
		}
	}
	for _, c := range r.slurms {
		if c.Prolog != nil {
			return true
		}
	}
	return false
}

// onPlainAccount reports whether some piece of a workflow may run under one.
func (r *bridgedRun) onPlainAccount(w *bridgedWorkflow) bool {
	for _, c := range r.slurms {
		for option := range jobspec.EveryOption(w.spec.Pieces) {
			if c.Conf.Settings.Unprivileged && option.Cluster == c.Name {
				return true
			}
		}
	}
	return false
}

// watchIdlePilots fails the seed if a bridge oversteps its rights, or a pilot waits for longer than its workflow's max_idle.
// One that is cut off from its bridge goes on waiting for as long as any pilot does.
func (r *bridgedRun) watchIdlePilots() {
	for _, c := range r.slurms {
		if c.Denied != nil {
			r.fail("%s's bridge has only a plain account, and asked for %s", c.Name, strings.Join(c.Denied, ", "))
			return
		}
		for _, w := range r.workflows {
			most := core.DurationOf(w.spec.MaxIdle) + newsTime
			if r.rough {
				most += 2 * pilot.Patience
			}
			for _, idle := range c.pilots.Idle() {
				if w.spec.MaxIdle != 0 && c.isOf(w, idle.Label) && idle.For > most {
					r.fail("%s's pilot %s has waited for %v, and its max_idle is %g s", c.Name, idle.Label, idle.For, w.spec.MaxIdle)
					return
				}
			}
		}
	}
	r.clock.After(5*time.Second, r.watchIdlePilots)
}

// needsNoReaper reports whether a plain account's job may be there while its bridge is down. One that is pending holds
// no node, and one that Slurm then starts must leave as soon as it has missed the bridge.
func (c *slurmCluster) needsNoReaper(label string) bool {
	return c.Conf.Settings.Unprivileged && c.YetToBegin(label, slurmSaves+newsTime)
}
