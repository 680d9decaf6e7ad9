package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"tutti/internal/scripts/step"
)

// A busy machine uses every process id again within seconds. So an id that was left in a file names only a process that is older than that file.
type process struct {
	pid int
	// bornBy counts from the machine's boot.
	bornBy time.Duration
}

type pids []process

// fileSlack covers the coarseness of a file's time.
const fileSlack = time.Second

// pidsIn waits for some files, and returns the processes whose ids are among their words.
func (s *site) pidsIn(names ...string) (list pids) {
	s.Helper()
	for _, name := range names {
		words := strings.Fields(s.read(name))
		age := time.Since(must(os.Stat(filepath.Join(s.work, name)))(s).ModTime())
		for _, word := range words {
			if pid, err := strconv.Atoi(word); err == nil {
				list = append(list, process{pid, time.Duration(step.Now()) - age + fileSlack})
			}
		}
	}
	if list == nil {
		s.Fatalf("%v name no process", names)
	}
	return list
}

// words waits until a file has n.
func (s *site) words(name string, n int) (list []string) {
	s.Helper()
	s.eventually("the tasks to start", func() bool {
		list = strings.Fields(s.read(name))
		return len(list) >= n
	})
	return list
}

// tasks waits until a file has n process ids.
func (s *site) tasks(name string, n int) pids {
	s.Helper()
	s.words(name, n)
	return s.pidsIn(name)
}

// alive does not go by the command line, which is also empty for a moment during exec.
func (p process) alive() bool {
	const tick = time.Second / 100
	found, _ := procfs.NewProc(p.pid) // Stat fails too.
	stat, err := found.Stat()
	return err == nil && stat.State != "Z" && time.Duration(stat.Starttime)*tick <= p.bornBy
}

func (list pids) alive() bool { return slices.ContainsFunc(list, process.alive) }

func (list pids) signal(signal syscall.Signal) {
	for _, p := range list {
		if p.alive() {
			_ = syscall.Kill(p.pid, signal) // It may have died with the one before.
		}
	}
}

func (s *site) deathOf(list pids) time.Time {
	s.Helper()
	return s.eventually("the tasks to be killed", func() bool { return !list.alive() })
}

// countLiving is a command that prints how many of the processes that some files name are alive. It has the same rule.
func countLiving(files string) string {
	return fmt.Sprintf(`for file in %s; do
	by=$(($(cut -d. -f1 /proc/uptime) - $(date +%%s) + $(stat -c %%Y $file) + 3))
	for pid in $(cat $file); do sed 's/.*) //' /proc/$pid/stat 2>/dev/null | awk -v by=$by '$1 != "Z" && $20 <= by * 100'; done
done | wc -l`, files)
}

// noneLeftOf is a command that fails if any of them is.
func noneLeftOf(files string) string { return `[ "$(` + countLiving(files) + `)" = 0 ]` }

func TestAnIdNamesNoProcessThatIsYoungerThanItsFile(t *testing.T) {
	s := &site{T: t, ctx: t.Context(), work: t.TempDir()}
	sleeper := exec.CommandContext(t.Context(), "sleep", "600")
	check(t, sleeper.Start())
	file := filepath.Join(s.work, "pid")
	check(t, os.WriteFile(file, fmt.Appendln(nil, sleeper.Process.Pid), 0o600))
	for age, want := range map[time.Duration]bool{0: true, time.Hour: false} {
		check(t, os.Chtimes(file, time.Time{}, time.Now().Add(-age)))
		if here, there := s.pidsIn("pid").alive(), exec.Command("sh", "-c", noneLeftOf(file)).Run() != nil; here != want || there != want {
			t.Errorf("with a file that is %v old, a test finds it alive: %t, and a script: %t", age, here, there)
		}
	}
}
