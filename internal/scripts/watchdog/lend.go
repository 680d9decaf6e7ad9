package watchdog

import (
	"fmt"
	"os"
	"path/filepath"

	"tutti/internal/scripts/step"
)

// lendProgram lets the steps of an adopted script run its watchdog's program, as [step.Version]
// explains, until the watchdog is gone or the agent closes. If it cannot, those steps say so.
func (w *handle) lendProgram() {
	if standsBy(w.spec.Order) {
		return
	}
	program, err := os.Open(fmt.Sprint("/proc/", w.read().Pid, "/exe"))
	if err != nil {
		return
	}
	// The process number may have been another's by then.
	if w.died() {
		program.Close()
		return
	}
	loan, err := step.Lend(filepath.Base(w.spec.Scratch), program)
	if err != nil {
		return
	}
	defer loan.Close()
	select {
	case <-w.ended:
	case <-w.scripts.closed:
	}
}
