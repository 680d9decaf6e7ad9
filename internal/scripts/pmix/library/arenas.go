package library

import "github.com/ebitengine/purego"

// A program with this package has the C library make its threads, which sets 64 MB of address space
// aside for each. Go never uses that, and srun would crash for it under a script's `ulimit -v`.
func init() {
	const arenaMax = ^uintptr(7) // M_ARENA_MAX, which is -8
	if mallopt, err := purego.Dlsym(purego.RTLD_DEFAULT, "mallopt"); err == nil {
		purego.SyscallN(mallopt, arenaMax, 1)
	}
}
