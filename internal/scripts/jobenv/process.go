package jobenv

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"tutti/api/tuttiv1"
	"tutti/internal/scripts/jobenv/early"
)

// resources gives Linux's number for each of jobspec.LimitNames.
var resources = map[string]int32{
	"AS": unix.RLIMIT_AS, "CORE": unix.RLIMIT_CORE, "CPU": unix.RLIMIT_CPU, "DATA": unix.RLIMIT_DATA, "FSIZE": unix.RLIMIT_FSIZE,
	"MEMLOCK": unix.RLIMIT_MEMLOCK, "NOFILE": unix.RLIMIT_NOFILE, "NPROC": unix.RLIMIT_NPROC, "RSS": unix.RLIMIT_RSS, "STACK": unix.RLIMIT_STACK,
}

// UsualLimits names those that a script gets from its submitter by default. A login node
// allows little locked memory, and an interconnect fails without a lot.
var UsualLimits = []string{"AS", "CORE", "CPU", "DATA", "FSIZE", "NOFILE", "NPROC", "RSS", "STACK"}

// Limits are soft resource limits, by Linux's numbers.
type Limits map[int32]uint64

// A Process is what a script or a task takes from whatever asked for it, beside variables.
type Process struct {
	Umask, Gid uint32
	Limits     Limits
}

// Self describes this process, as it was started.
var Self = sync.OnceValue(func() *Process {
	umask := syscall.Umask(0o077)
	syscall.Umask(umask)
	raised := CurrentLimits()
	// Go raises the limit on open files at its start, and puts it back only for an exec.
	_ = syscall.Exec("", nil, nil) // It is meant to fail.
	defer raised.Apply()
	limits := CurrentLimits()
	maps.Copy(limits, early.Lifted)
	return &Process{Umask: uint32(umask), Gid: uint32(os.Getegid()), Limits: limits}
})

// Give passes the process's umask and group on to a script, with the named limits.
func (p *Process) Give(script *tuttiv1.Script, limits []string) {
	script.Umask, script.Gid, script.Limits = new(p.Umask), new(p.Gid), nil
	for _, name := range slices.Compact(slices.Sorted(slices.Values(limits))) {
		if soft, ok := p.Limits[resources[name]]; ok {
			script.Limits = append(script.Limits, &tuttiv1.ResourceLimit{Name: name, Soft: soft})
		}
	}
}

// UmaskOf returns the umask with which a script starts.
func UmaskOf(script *tuttiv1.Script) int {
	if script.Umask == nil {
		return 0o022
	}
	return int(*script.Umask)
}

// LimitsOf returns those of a checked script.
func LimitsOf(script *tuttiv1.Script) Limits {
	limits := Limits{}
	for _, limit := range script.Limits {
		limits[resources[limit.Name]] = limit.Soft
	}
	return limits
}

// CurrentLimits returns those of this process.
func CurrentLimits() Limits {
	limits := Limits{}
	for resource := range maps.Values(resources) {
		var limit syscall.Rlimit
		if syscall.Getrlimit(int(resource), &limit) == nil {
			limits[resource] = limit.Cur
		}
	}
	return limits
}

// Apply sets the limits of this process, as far as its hard ones allow.
func (limits Limits) Apply() {
	for resource, soft := range limits {
		var limit syscall.Rlimit
		if syscall.Getrlimit(int(resource), &limit) == nil {
			limit.Cur = min(soft, limit.Max)
			_ = syscall.Setrlimit(int(resource), &limit) // Any value up to the hard limit is allowed.
		}
	}
}

// WithTempDir sees to it that TMPDIR names a folder that this process can write in, and
// makes that folder if it must. If it cannot, the result has /tmp, and the error says why.
func WithTempDir(env []string) ([]string, error) {
	const usual = "/tmp"
	dir := cmp.Or(Value(env, "TMPDIR"), usual)
	err := cmp.Or(os.MkdirAll(dir, 0o700), unix.Access(dir, unix.W_OK|unix.X_OK))
	if err != nil {
		dir, err = usual, fmt.Errorf("TMPDIR is set to %s, because %.200q cannot be used: %w", usual, dir, err)
	}
	others := slices.DeleteFunc(slices.Clone(env), func(entry string) bool { return strings.HasPrefix(entry, "TMPDIR=") })
	return append(others, "TMPDIR="+dir), err
}

// PWD returns the entry for the folder that this process has entered by a name. A shell would
// take a ".." in it to lead back the way it came.
func PWD(dir string) string {
	if found, err := syscall.Getwd(); err == nil && slices.Contains(strings.Split(dir, "/"), "..") {
		dir = found
	}
	return "PWD=" + dir
}

// Within returns the path that a name has for a process in dir. It keeps any "..", because
// after a symbolic link that does not lead back the way it came.
func Within(dir, name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	if slices.Contains(strings.Split(dir+"/"+name, "/"), "..") {
		return strings.TrimSuffix(dir+"/"+name, "/")
	}
	return filepath.Join(dir, name)
}
