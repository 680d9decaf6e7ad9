package watchdog

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A script can lose both its record and its watchdog. So its control group and its tag also say
// which agent started it, and a new agent kills all of its own for which it has no record.

const (
	// tagged is set in every tag. Its lowest scriptBits are the script's own, and the rest are its brood's.
	tagged     = 1 << 62
	scriptBits = 31
)

// A brood is all the scripts that were ever recorded in one folder.
type brood uint64

func (s *Scripts) brood() brood {
	digest := sha256.Sum256(fmt.Append(nil, os.Getuid(), s.dir))
	return brood((binary.BigEndian.Uint64(digest[:])>>2 | tagged) >> scriptBits)
}

// tag and groupName make up those of a new script.
func (f brood) tag() uint64       { return uint64(f)<<scriptBits | rand.Uint64N(1<<scriptBits) }
func (f brood) groupName() string { return fmt.Sprintf("%s%016x", f.groupPrefix(), rand.Uint64()) }

func (f brood) groupPrefix() string { return fmt.Sprintf("tutti-%x-", uint64(f)) }

// tagsOf returns those of a process's tags that are the brood's.
func (f brood) tagsOf(pid int) []uint64 {
	return slices.DeleteFunc(tagsOf(pid), func(tag uint64) bool { return brood(tag>>scriptBits) != f })
}

func tagsOf(pid int) (tags []uint64) {
	limits, _ := readProc(fmt.Sprint(pid, "/limits")) // One that has ended has none.
	for word := range strings.FieldsFuncSeq(string(limits), func(r rune) bool { return r < '0' || r > '9' }) {
		if tag, err := strconv.ParseUint(word, 10, 64); err == nil && tag/tagged == 1 {
			tags = append(tags, tag)
		}
	}
	return tags
}

// killUnrecorded returns once no process has a tag of the brood's that no record has.
func (s *Scripts) killUnrecorded() {
	ours := s.brood()
	known := ours.tagsOf(os.Getpid()) // A job may have started this agent.
	for _, w := range s.handles {
		known = append(known, tag(w.spec))
	}
	unrecorded := sweep{signal: syscall.SIGSTOP, member: func(p stat) bool {
		return slices.ContainsFunc(ours.tagsOf(p.pid), func(tag uint64) bool { return !slices.Contains(known, tag) })
	}}
	for unrecorded.run(); unrecorded.found && !unrecorded.kill(); {
		time.Sleep(killRetry)
	}
}

// takeCgroup puts later scripts below a group, which other agents may share. It returns
// once none of the brood's groups is left there without a record.
func (s *Scripts) takeCgroup(above cgroup) {
	if s.cgroup = above; above == "" {
		s.surroundings = surroundings(os.Getpid())
	}
	s.removeUnrecorded(above)
}

func (s *Scripts) removeUnrecorded(above cgroup) {
	known := map[cgroup]bool{}
	for _, w := range s.handles {
		known[cgroup(w.spec.Cgroup)] = true
	}
	entries, _ := os.ReadDir(string(above)) // There may be no such group.
	for _, entry := range entries {
		if group := above.child(entry.Name()); strings.HasPrefix(entry.Name(), s.brood().groupPrefix()) && !known[group] {
			group.remove()
		}
	}
}
