package e2e

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// With apartName set, which needs root, each test has a process with a network, process ids and mounts of its own.
// Tests then share no port, signal none of each other's processes, and leave none behind.
// It names a folder for the locks by which those processes together keep to -test.parallel.
const apartName = "TUTTI_TEST_APART"

// insideApartName is set for such a process.
const insideApartName = "TUTTI_TEST_INSIDE"

// enterApart is process 1, and reaps orphans. Slurm resolves no name on a machine whose only address is 127.0.0.1.
const enterApart = `ip link set lo up && ip address add 127.0.0.2/8 dev lo && "$@"; exit`

func testFlag(name string) string { return flag.Lookup("test." + name).Value.String() }

// runsAlone is the one test that keeps a whole machine busy.
const runsAlone = "TestDemoRunsFromAnEmptyFolderAndCleansUp"

// runApart stands in for the tests' main function, and returns only if it cannot begin.
func runApart() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	names, err := exec.Command(self, "-test.list=^Test").Output()
	if err != nil {
		return err
	}
	var tests []testing.InternalTest
	for name := range strings.FieldsSeq(string(names)) {
		tests = append(tests, testing.InternalTest{Name: name, F: func(t *testing.T) {
			if name != runsAlone {
				t.Parallel()
			}
			pattern := "^" + name + "$"
			if _, subtests, named := strings.Cut(testFlag("run"), "/"); named {
				pattern += "/" + subtests
			}
			// The test's own time runs out first, so that it shows where it was.
			deadline, _ := t.Deadline()
			runAgain(t, exec.Command("unshare", slices.Concat(
				[]string{"--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", enterApart, "sh", self}, os.Args[1:],
				[]string{"-test.v", "-test.run=" + pattern, "-test.count=1", "-test.testlogfile=", fmt.Sprint("-test.timeout=", max(0, time.Until(deadline)/20*19))},
			)...), insideApartName+"=1")
		}})
	}
	// Go's cache cannot know what those processes have read.
	if err := flag.Set("test.testlogfile", ""); err != nil {
		return err
	}
	testing.Main(regexp.MatchString, tests, nil, nil)
	return nil
}

// runAgain gives a test the result of a command that runs it with -test.v.
func runAgain(t *testing.T, cmd *exec.Cmd, env string) {
	cmd.Env = append(os.Environ(), env)
	output, err := cmd.CombinedOutput()
	switch t.Logf("%s", output); {
	case err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()+" "):
		t.SkipNow()
	case err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()+" "):
		t.Errorf("in namespaces of its own, it did not pass: %v", err)
	}
}

// slotHolders has the names of this process's tests that have a slot.
var slotHolders sync.Map

// awaitSlot returns once the test may start processes. One slot serves a test and its subtests.
func awaitSlot(t *testing.T) {
	slots := os.Getenv(apartName)
	for holder := range slotHolders.Range {
		if strings.HasPrefix(t.Name()+"/", holder.(string)+"/") {
			return
		}
	}
	for ; slots != ""; time.Sleep(100 * time.Millisecond) {
		for slot := range must(strconv.Atoi(testFlag("parallel")))(t) {
			lock := must(os.OpenFile(filepath.Join(slots, strconv.Itoa(slot)), os.O_CREATE, 0o600))(t)
			if syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
				slotHolders.Store(t.Name(), nil)
				t.Cleanup(func() {
					slotHolders.Delete(t.Name())
					lock.Close()
				})
				return
			}
			lock.Close()
		}
	}
}
