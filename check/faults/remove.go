package faults

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"

	"tutti/check/record"
)

// removeNodes takes the last nodes of a cluster out of the site file, and restarts the replicas as the manual says.
func (l *lane) removeNodes() {
	l.rest(100, 140)
	l.restarting.Lock()
	if l.ctx.Err() == nil {
		removal := record.Fault{Kind: record.Remove, From: record.Now()}
		file := filepath.Join(l.run, "site.toml")
		l.writeView(l.ctx, file, record.Clients, record.Shrunk)
		if said, err := exec.Command(l.tutti, "grow", "--site", file, "--dir", l.Dir).CombinedOutput(); err != nil {
			l.fail(fmt.Errorf("tutti grow: %w: %s", err, said))
		}
		for _, name := range l.everyone() {
			l.writeView(l.ctx, l.view(name), name, record.Shrunk)
		}
		for _, group := range l.Schedulers() {
			leader := l.leader(group)
			for _, replica := range slices.Concat(except(replicas(group), leader), []string{leader}) {
				l.inflict(l.ctx, record.Fault{Kind: record.Stop, Procs: []string{replica}}, 0)
				l.awaitReady(group)
				record.Sleep(l.ctx, 1.5)
			}
		}
		removal.To = record.Now()
		l.log.Add(removal)
	}
	l.restarting.Unlock()
	<-l.ctx.Done()
}

// outsideRestarts keeps a lane's faults of replicas apart from a rolling restart.
func outsideRestarts(step func(*lane)) func(*lane) {
	return func(l *lane) {
		l.restarting.RLock()
		defer l.restarting.RUnlock()
		step(l)
	}
}
