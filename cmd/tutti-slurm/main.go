// Tutti-slurm is Slurm's commands without the rest of Tutti. It starts sooner, since it has
// none of the servers' libraries to set up. The package links those commands to it.
package main

import (
	"fmt"
	"os"
	"path/filepath"

	"tutti/internal/frontend/slurm"
)

func main() {
	name := filepath.Base(os.Args[0])
	// Srun starts its own program as a watchdog.
	if !slurm.Answers(name) || name == "srun" {
		fmt.Fprintln(os.Stderr, "tutti-slurm: call it by a link that has the name of one of Slurm's commands, other than srun")
		os.Exit(2)
	}
	os.Exit(slurm.Main(name, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
