// Package early frees a step's caller from the soft limits on memory that its script has set for
// the tasks. It imports next to nothing, so that it runs before other packages have taken any memory.
package early

import (
	"os"
	"syscall"
)

// Lifted has the limits that were lifted, by Linux's numbers.
var Lifted = lift()

func lift() map[int32]uint64 {
	const srun = "/srun"
	args, lifted := make([]string, 2), map[int32]uint64{}
	copy(args, os.Args)
	if program := "/" + args[0]; args[1] != "run" && program[max(0, len(program)-len(srun)):] != srun {
		return nil
	}
	for _, resource := range []int{syscall.RLIMIT_AS, syscall.RLIMIT_DATA} {
		var limit syscall.Rlimit
		if syscall.Getrlimit(resource, &limit) == nil && syscall.Setrlimit(resource, &syscall.Rlimit{Cur: limit.Max, Max: limit.Max}) == nil {
			lifted[int32(resource)] = limit.Cur
		}
	}
	return lifted
}
