package daemon

import (
	"context"
	"hash/fnv"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/replication/session"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/watchdog"
)

func (d *daemon) runAgent(ctx context.Context) error {
	w := d.newWorld()
	if d.guest {
		return d.driveAgent(ctx, w, nil, nil, false, "")
	}
	if err := d.noteNewcomer(); err != nil {
		return err
	}
	scripts, err := watchdog.Open(d.home.Data(), w.Background)
	if err != nil {
		return err
	}
	defer scripts.Close()
	publish := func() ([]string, error) { return d.publishRoute(d.network.Addresses(d.Addr.Group)) }
	d.network.OnMove(func() { _, _ = publish() }) // It fails only if the next call does.
	if scripts.Host.PorterEnv, err = publish(); err != nil {
		return err
	}
	scripts.UseBoards(d.boards)
	scripts.Occupied = d.checkPredecessors
	above := scripts.UseCgroups()
	if above != "" {
		d.log.Info("scripts get control groups", "below", above)
	}
	unconfined := scripts.UseSlices(d.Site.Group(d.Addr.Group), d.Addr.Agent)
	if unconfined != "" {
		d.log.Warn("no script can be confined to a slice, so none runs in one", "cause", unconfined)
	}
	if err := jobenv.LinkCommands(d.Folder.Links(), d.SlurmCommands); err != nil {
		d.log.Warn("scripts will find srun only if it is on their own PATH", "cause", err)
	} else {
		scripts.Links = d.Folder.Links()
	}
	chores, err := scripts.OpenChores(d.home.Programs(), d.Site.Group(d.Addr.Group), d.log)
	if err != nil {
		return err
	}
	return d.driveAgent(ctx, w, scripts, chores, above == "", unconfined)
}

func (d *daemon) driveAgent(ctx context.Context, w *world, scripts agent.Scripts, chores *watchdog.Chores, noCgroup bool, unconfined string) error {
	place, err := d.place()
	if err != nil {
		return err
	}
	sick := d.checkAfterBoot(ctx, chores)
	var stateMachine *agent.Agent
	process := session.NewAgentHost(w, d.Site, d.Addr.Group, d.Addr.Agent, func(env core.AgentEnv) core.StateMachine {
		stateMachine = agent.New(env, d.Site.Group(d.Addr.Group), d.Addr.Agent, scripts)
		stateMachine.SetMachine(d.credential.Generation)
		stateMachine.SetPlace(place)
		if copier, copies := scripts.(agent.Copier); copies {
			stateMachine.SetCopier(copier)
		}
		if !d.hooks.faults().NoArbiters {
			stateMachine.UseArbiters(env, d.Site.Group(d.Addr.Group), d.Addr.Agent)
		}
		if !d.guest {
			d.keepProgress(ctx, stateMachine)
		}
		stateMachine.SetNoCgroup(noCgroup)
		stateMachine.SetUnconfined(unconfined)
		if chores != nil && !d.hooks.faults().Simulated {
			stateMachine.SetChores(chores)
			stateMachine.UseHealthCheck(d.healthCheck(w))
			for _, n := range sick {
				stateMachine.FoundSick(n.name, n.words)
			}
		}
		return stateMachine
	})
	w.mayOversleep = stateMachine.Empty
	if d.hooks != nil {
		applied := d.hooks.faults()
		applied.changeNodes(stateMachine, &noFaults)
		go func() {
			d.stop(d.hooks.follow(func(f *Faults) {
				if was := applied; !reflect.DeepEqual([]any{f.Down, f.Sick, f.Prologs}, []any{was.Down, was.Sick, was.Prologs}) {
					applied = f
					w.post(func() { f.changeNodes(stateMachine, was) })
				}
			}))
		}()
	}
	return w.drive(ctx, process)
}

// place digests where the agent runs. It outlasts a reboot and a new disk.
func (d *daemon) place() (uint64, error) {
	host, err := os.Hostname()
	if err != nil {
		return 0, err
	}
	path, err := filepath.Abs(string(d.home))
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	digest := fnv.New64a()
	digest.Write([]byte(host + path))
	return digest.Sum64(), err
}

func without(names, unwanted []string) []string {
	drop := make(map[string]bool, len(unwanted))
	for _, name := range unwanted {
		drop[name] = true
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return drop[name] })
}
