package watchdog

import (
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

// patience is how long a test waits for something that must happen.
const patience = time.Minute

func TestMain(m *testing.M) {
	var err error
	switch slices.Concat(os.Args, []string{""})[1] {
	case "watchdog":
		err = Main(os.Args[2:])
	case treeWord:
		err = keepTree(cgroup(os.Args[2]), os.Args[3:])
	case starvedWord:
		err = killStarved()
	case hastyWord:
		err = freezeInHaste(os.Args[2])
	case layoutWord:
		err = awaitLayout()
	case delegatedWord:
		fmt.Print(delegatedCgroup())
	default:
		os.Exit(m.Run())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// A rig plays the agent of one script.
type rig struct {
	*testing.T
	dir, work string
	scripts   *Scripts
	order     *wire.StartShare
	state     *wire.ShareState
	woken     chan func()
	// starts has when each process that it has met began.
	starts sync.Map
}

func newRig(t *testing.T, text string) *rig {
	t.Parallel()
	me, err := user.Current()
	if err != nil {
		t.Skip("this user has no account:", err)
	}
	r := &rig{T: t, dir: filepath.Join(t.TempDir(), "scripts"), work: t.TempDir()}
	r.order = &wire.StartShare{
		Share: 7, Job: 1001, Attempt: 1, Nodes: []int32{0},
		Task:    &wire.Task{User: me.Username, Limit: int64(time.Hour), Script: &tuttiv1.Script{Text: text, Dir: r.work}},
		Window:  &wire.Window{Opens: int64(Now()), Closes: int64(Now().Add(patience))},
		Setting: &wire.Setting{Cluster: "basalt", Nodes: "b[1-2]", Start: 1700000000250e6},
	}
	r.open()
	t.Cleanup(func() {
		r.scripts.Close()
		if err := StopAll(r.dir); err != nil {
			t.Error(err)
		}
	})
	return r
}

func (r *rig) open() {
	woken := make(chan func(), 8)
	scripts, err := Open(r.dir, func(work, done func()) {
		go func() {
			work()
			woken <- done
		}()
	})
	if err != nil {
		r.Fatal(err)
	}
	r.scripts, r.woken, r.state = scripts, woken, &wire.ShareState{}
}

// await reads news, as an agent does, until the script's state meets a condition.
func (r *rig) await(met func(*wire.ShareState) bool) *wire.ShareState {
	r.Helper()
	for timeout := time.After(patience); ; {
		if news := r.scripts.News(); len(news) > 0 {
			r.state = news[len(news)-1]
		}
		if met(r.state) {
			return r.state
		}
		select {
		case done := <-r.woken:
			done()
		case <-timeout:
			r.Fatalf("the script stays at %v", r.state)
		}
	}
}

func (r *rig) awaitEnd(outcome wire.Outcome) *wire.ShareState {
	r.Helper()
	end := r.await(func(s *wire.ShareState) bool { return s.Phase == wire.ShareState_PHASE_ENDED })
	if end.Outcome != outcome {
		r.Fatalf("the script ended with %v, want %v", end, outcome)
	}
	return end
}

func (r *rig) run(outcome wire.Outcome) *wire.ShareState {
	r.Helper()
	r.scripts.Start(r.order)
	return r.awaitEnd(outcome)
}

func (r *rig) eventually(what string, met func() bool) {
	r.Helper()
	for deadline := time.Now().Add(patience); !met(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatal("gave up waiting until", what)
		}
	}
}

func (r *rig) file(name string) string {
	data, _ := os.ReadFile(filepath.Join(r.work, name))
	return string(data)
}

// pids waits until the script has written n process ids to the file "pids".
func (r *rig) pids(n int) (pids []int) {
	r.Helper()
	r.eventually("the script has started its processes", func() bool { return strings.Count(r.file("pids"), "\n") == n })
	for word := range strings.FieldsSeq(r.file("pids")) {
		pid, _ := strconv.Atoi(word)
		r.alive(pid)
		pids = append(pids, pid)
	}
	return pids
}

// alive means the process that had the id when the rig first met it, since a busy machine soon gives that to another.
func (r *rig) alive(pid int) bool {
	p, _ := procfs.NewProc(pid) // Stat fails too.
	stat, err := p.Stat()
	first, _ := r.starts.LoadOrStore(pid, stat.Starttime)
	return err == nil && stat.State != "Z" && first == stat.Starttime
}

func (r *rig) wantGone(pids []int) {
	r.Helper()
	for _, pid := range pids {
		if r.alive(pid) {
			r.Errorf("process %d outlived its script", pid)
		}
	}
}

func (r *rig) watchdogPid() int { return int(r.scripts.handles[r.order.Share].read().Pid) }
