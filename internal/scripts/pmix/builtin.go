//go:build !static

package pmix

import (
	"os/exec"

	"tutti/internal/scripts/pmix/library"
	"tutti/internal/scripts/step"
)

// Main is a server's process.
func Main() error { return library.Serve() }

func command() (*exec.Cmd, error) { return step.Self("watchdog", ServerWord), nil }
