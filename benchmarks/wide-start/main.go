// Command wide-start shows where the time goes between the submission of a wide workflow and its last rank, on separate machines.
//
//	wide-start clock ADDRESS                     on the machine that submits: answers the others' questions about the time
//	wide-start sample ADDRESS >MACHINE.samples   on every machine: records its clock's error, and its load, until it is stopped
//	wide-start run SBATCH TUTTI RUNS PIECE... >FILE.marks
//	                                             submits a hetjob so many times. Each PIECE is the options of one het group
//	wide-start report FILE.marks *.samples       prints the table. With --begin in a PIECE, its times count from T
//
// It must be at the same path on every machine, since the job runs it as its ranks.
package main

import (
	"fmt"
	"os"
)

func main() {
	verbs := map[string]func(args []string) error{"clock": serveClock, "sample": sample, "run": run, "mark": printMark, "report": report}
	if len(os.Args) < 3 || verbs[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, "usage: wide-start clock|sample|run|report ARGUMENT...")
		os.Exit(2)
	}
	if err := verbs[os.Args[1]](os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, "wide-start:", err)
		os.Exit(1)
	}
}
