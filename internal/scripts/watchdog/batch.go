package watchdog

import (
	"syscall"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/watch"
)

// AwaitSignal implements watch.Kernel.
func (w *watchdog) AwaitSignal(until core.Time) {
	for Now() < until && len(glimpse()) > 0 && !w.wasTold() {
		time.Sleep(killRetry / 2)
	}
}

// Terminate implements watch.Processes. Looking through every process is slow, and there is seldom one left to wait for.
func (w *watchdog) Terminate(how watch.Termination) {
	if how.Launcher {
		_ = w.child.Signal(syscall.SIGTERM) // It may have just ended.
	}
	if !watch.InSlurmJob(w.order) {
		go w.tree.signal(syscall.SIGTERM)
		return
	}
	go func() {
		// If it was told, Slurm or a shutdown has signalled them all with the watchdog.
		if w.AwaitSignal(how.After); !w.wasTold() {
			sruns := srunsWithSteps(glimpse(), how.Stopped) // The guards take any later one for a step of the grace.
			w.shield.raise(sruns)
			w.tree.signal(syscall.SIGTERM, sruns...) // The guards signal their tasks.
		}
	}()
}
