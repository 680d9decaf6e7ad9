package jobenv

import (
	"cmp"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Exec turns this process into a program, with the limits.
func (limits Limits) Exec(path string, args, env []string) error {
	for _, resource := range []int32{unix.RLIMIT_AS, unix.RLIMIT_DATA} {
		if soft, given := limits[resource]; given && soft != unix.RLIM_INFINITY {
			return limits.execInPlace(path, args, env)
		}
	}
	limits.Apply()
	return syscall.Exec(path, args, env)
}

// execInPlace takes no memory once it has the limits. This process may be far over them, and Go
// crashes if it then needs a page or a thread. So all is made ready first, and nothing else runs.
func (limits Limits) execInPlace(path string, args, env []string) error {
	program, pathErr := syscall.BytePtrFromString(path)
	argv, argsErr := syscall.SlicePtrFromStrings(args)
	envp, envErr := syscall.SlicePtrFromStrings(env)
	if err := cmp.Or(pathErr, argsErr, envErr); err != nil {
		return err
	}
	own := CurrentLimits()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	runtime.GC() // None is then under way, and goroutines that were starting have had their turn.
	// This waits for threads that are being made, and puts back the limit on open files that Go has raised.
	_ = syscall.Exec("", nil, nil) // It is meant to fail.
	limits.Apply()
	_, _, errno := syscall.RawSyscall(syscall.SYS_EXECVE, uintptr(unsafe.Pointer(program)), uintptr(unsafe.Pointer(&argv[0])), uintptr(unsafe.Pointer(&envp[0])))
	own.Apply()
	return errno
}
