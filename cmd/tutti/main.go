// Tutti is a scheduler that starts one workflow on several clusters at the same
// moment. This one program is its command line, its schedulers and its agents.
// Under the name of one of Slurm's commands, it answers as that command does.
package main

import (
	"os"
	"path/filepath"

	"tutti/internal/cli"
	"tutti/internal/frontend/slurm"
	"tutti/internal/server/login"
)

func main() {
	login.ExitIfAskpass()
	if name := filepath.Base(os.Args[0]); slurm.Answers(name) {
		os.Exit(slurm.Main(name, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	os.Exit(cli.Main(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
