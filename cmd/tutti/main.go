// Tutti is a scheduler that starts one workflow on several clusters at the same
// moment. This one program is its command line, its schedulers and its agents.
package main

import (
	"os"

	"tutti/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:], os.Stdin, os.Stdout, os.Stderr)) }
