package daemon

import (
	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/watchdog"
)

// checksAtOnce bounds the health checks of an agent that stands for many nodes.
const checksAtOnce = 16

func (d *daemon) healthCheck(w *world) agent.HealthCheck {
	cluster := d.Site.Group(d.Addr.Group)
	return func(nodes []string, done func(words []string)) {
		words := make([]string, len(nodes))
		w.Background(func() {
			var checks errgroup.Group
			checks.SetLimit(checksAtOnce)
			for i, node := range nodes {
				checks.Go(func() error {
					words[i] = watchdog.RunProgram(d.home.Programs(), cluster.Health, d.log, append(jobenv.OfCluster(cluster.Name), jobenv.OfNode(node)...))
					return nil
				})
			}
			_ = checks.Wait() // None returns an error.
		}, func() { done(words) })
	}
}

func (d *daemon) powerSwitch(env core.SchedulerEnv) fleet.PowerSwitch {
	if d.hooks.faults().Simulated {
		return nil
	}
	cluster := d.Site.Group(d.Addr.Group)
	return func(agent int, nodes string, done func(words string)) {
		var words string
		env.Background(func() {
			d.log.Warn("switching off a machine that was given up", "nodes", nodes)
			told := append(jobenv.OfCluster(cluster.Name), "TUTTI_NODES="+nodes, "TUTTI_HOST="+cluster.HostOf(agent))
			words = watchdog.RunProgram(d.home.Programs(), cluster.PowerOff, d.log, told, nodes)
		}, func() { done(words) })
	}
}
