package daemon

import (
	"context"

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
	return func(nodes []string, done func(words []string)) {
		var words []string
		w.Background(func() { words = d.checkNodes(nodes) }, func() { done(words) })
	}
}

// checkNodes checks each machine once, for all of its slices.
func (d *daemon) checkNodes(nodes []string) (words []string) {
	naming := d.Site.Group(d.Addr.Group).Naming()
	machines, said := naming.Machines(nodes), map[string]string{}
	for i, text := range d.checkMachines(machines) {
		said[machines[i]] = text
	}
	for _, node := range nodes {
		words = append(words, said[naming.Machine(node)])
	}
	return words
}

func (d *daemon) checkMachines(nodes []string) []string {
	cluster, words := d.Site.Group(d.Addr.Group), make([]string, len(nodes))
	var checks errgroup.Group
	checks.SetLimit(checksAtOnce)
	for i, node := range nodes {
		checks.Go(func() error {
			words[i] = watchdog.RunProgram(d.home.Programs(), cluster.Health, d.log, append(jobenv.OfCluster(cluster.Name), jobenv.OfNode(node, node)...))
			return nil
		})
	}
	_ = checks.Wait() // None returns an error.
	return words
}

// checkAfterBoot comes before the nodes are offered. No job has outlived a boot, so none is kept waiting for its agent.
// It returns nil if the agent is stopped meanwhile.
func (d *daemon) checkAfterBoot(ctx context.Context, chores *watchdog.Chores) (sick []sickNode) {
	cluster := d.Site.Group(d.Addr.Group)
	if chores == nil || !cluster.Health.Set() || d.hooks.faults().Simulated {
		return nil
	}
	chores.OncePerBoot(func() bool {
		var nodes []string
		for _, name := range cluster.NodesOf(d.Addr.Agent) {
			nodes = append(nodes, name)
		}
		found := make(chan []string, 1)
		go func() { found <- d.checkNodes(nodes) }()
		select {
		case <-ctx.Done():
			return false
		case words := <-found:
			for i, said := range words {
				if said != "" {
					sick = append(sick, sickNode{nodes[i], said})
				}
			}
			return true
		}
	})
	return sick
}

type sickNode struct{ name, words string }

func (d *daemon) powerSwitch(env core.SchedulerEnv) fleet.PowerSwitch {
	if d.hooks.faults().Simulated {
		return nil
	}
	cluster := d.Site.Group(d.Addr.Group)
	return func(agent int, nodes string, startBy core.Time, done func(words string)) {
		var words string
		before := watchdog.Now() // It is read first, so that a pause between the two readings can only shorten the time.
		by := max(1, before.Add(startBy.Sub(env.Now())))
		env.Background(func() {
			d.log.Warn("switching off a machine that was given up", "nodes", nodes)
			told := append(jobenv.OfCluster(cluster.Name), "TUTTI_NODES="+nodes, "TUTTI_HOST="+cluster.HostOf(agent))
			words = watchdog.RunProgramBy(by, d.home.Programs(), cluster.PowerOff, d.log, told, nodes)
		}, func() { done(words) })
	}
}
