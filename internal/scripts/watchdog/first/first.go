// Package first runs the watchdog verb as soon as its own packages are initialised. Each node of a job starts
// the program three times, and the schedulers' libraries would add a third to the time that its packages need.
package first

import (
	"os"

	"tutti/internal/scripts/pmix"
	"tutti/internal/scripts/watchdog"
)

// Failure is the error of a verb that has run here. Without one it never returns, so nil means that it has yet to run.
var Failure = run()

func run() error {
	// A porter needs the agent's packages, and no C library can call back before main has begun.
	if len(os.Args) < 3 || os.Args[1] != "watchdog" || os.Args[0] != "tutti" || os.Args[2] == watchdog.PorterWord || os.Args[2] == pmix.ServerWord {
		return nil
	}
	err := watchdog.Main(os.Args[2:])
	if err == nil {
		os.Exit(0)
	}
	return err
}
