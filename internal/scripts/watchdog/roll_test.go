package watchdog

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

const awaitsEnd = "until [ -e end ]; do sleep 0.01; done"

// another returns the rig of another machine, with a copy of the order.
func (r *rig) another(piece int32) *rig {
	other := &rig{T: r.T, dir: filepath.Join(r.TempDir(), "scripts"), order: proto.CloneOf(r.order)}
	other.order.Task.Piece = piece
	other.open()
	r.Cleanup(func() {
		other.scripts.Close()
		if err := StopAll(other.dir); err != nil {
			r.Error(err)
		}
	})
	return other
}

// lead starts the rig's share as the first of several.
func (r *rig) lead(others ...*wire.Endpoint) {
	r.order.Setting.Cpus = []int32{1, 1}
	r.scripts.Start(r.order)
	r.scripts.Introduce(&wire.Roster{Share: r.order.Share, Endpoints: append([]*wire.Endpoint{{}}, others...)})
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	r.eventually("it has its roster", func() bool { return r.scripts.handles[r.order.Share].folder.read(rosterFile, &wire.Roster{}) == nil })
}

func (r *rig) shutDown() {
	r.scripts.Kill(&wire.KillShare{Share: r.order.Share, Outcome: wire.Outcome_OUTCOME_NODE_FAILURE})
	r.awaitEnd(wire.Outcome_OUTCOME_NODE_FAILURE)
}

// endAlone lets the script exit with no agent, and returns once its watchdog has gone.
func (r *rig) endAlone() {
	pid := r.watchdogPid()
	r.scripts.Close()
	if err := os.WriteFile(filepath.Join(r.work, "end"), nil, 0o600); err != nil {
		r.Fatal(err)
	}
	r.eventually("the watchdog has gone", func() bool { return !r.alive(pid) })
}

func TestAWatchdogAloneFindsWhetherItsScriptsOtherNodeLasted(t *testing.T) {
	for _, lasts := range []bool{true, false} {
		t.Run(strconv.FormatBool(lasts), func(t *testing.T) {
			r := newRig(t, awaitsEnd)
			other := r.another(0)
			r.lead(other.standBy())
			if !lasts {
				other.shutDown()
			}
			r.endAlone()
			other.shutDown()
			r.open()
			if end := r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED); end.Whole != lasts {
				t.Errorf("got %v", end)
			}
		})
	}
}

func TestAWatchdogFindsWhetherEveryNodeOfAnotherHetGroupLasted(t *testing.T) {
	for _, lasts := range []bool{true, false} {
		t.Run(strconv.FormatBool(lasts), func(t *testing.T) {
			r := newRig(t, awaitsEnd)
			r.order.Task.Script.Hetjob, r.order.Setting.Host, r.order.Lease = true, "127.0.0.1", int64(time.Hour)
			r.order.Setting.Meeting = &wire.Meeting{Leads: []string{"127.0.0.1", "127.0.0.1"}, Rendezvous: "word"}
			first, second := r.another(1), r.another(1)
			ports := []int32{r.scripts.Reserve(r.order.Share, "127.0.0.1", 0), first.scripts.Reserve(r.order.Share, "127.0.0.1", 0)}
			r.order.Setting.Meeting.Ports, first.order.Setting.Meeting.Ports = ports, ports
			first.lead(second.standBy())
			r.scripts.Start(r.order)
			r.await(func(s *wire.ShareState) bool { return s.Ran })
			if !lasts {
				second.shutDown()
			}
			r.endAlone()
			r.open()
			if end := r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED); slices.Contains(end.WholePieces, 1) != lasts {
				t.Errorf("got %v", end)
			}
		})
	}
}

func TestANodeThatSaysNothingHoldsUpAnExitOnlyForAMoment(t *testing.T) {
	r := newRig(t, awaitsEnd)
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer mute.Close()
	r.lead(&wire.Endpoint{Address: mute.Addr().String()})
	r.endAlone()
	r.open()
	if end := r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED); end.Whole {
		t.Errorf("got %v", end)
	}
}

func TestAnAgentWaitsOutAScriptOfAFormatThatIsTooOld(t *testing.T) {
	r := newRig(t, awaitsEnd)
	r.scripts.Start(r.order)
	f := r.scripts.handles[r.order.Share].folder
	r.eventually("its start is saved", func() bool { return f.report(r.order.Share).State.Ran })
	r.scripts.Close()
	report := f.report(r.order.Share)
	report.Latest, report.Inbox = 0, 0
	if err := f.write(reportFile, report, false); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(r.dir, nil); err == nil || !strings.Contains(err.Error(), "job 1001 is still running") {
		t.Errorf("a new agent says %v", err)
	}
	r.write("end", "")
	r.eventually("its watchdog has gone", func() bool { return !r.alive(int(report.Pid)) })
	r.open()
	r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED)
}

func TestANodeThatStandsBySaysWhetherItsLimitStoppedTasks(t *testing.T) {
	for _, busy := range []bool{true, false} {
		t.Run(strconv.FormatBool(busy), func(t *testing.T) {
			r := newRig(t, "")
			r.order.Task.Limit = int64(3 * time.Second)
			if endpoint := r.standBy(); busy {
				r.launch(endpoint, "/bin/sleep", "100")
			}
			if end := r.awaitEnd(wire.Outcome_OUTCOME_TIMEOUT); end.HadTasks != busy {
				t.Errorf("got %v", end)
			}
		})
	}
}

func TestAnExitOutlastsAWatchdogThatDiesInTheRollCall(t *testing.T) {
	r := newRig(t, awaitsEnd+"; exit 3")
	r.lead(r.another(0).standBy())
	f, pid := r.scripts.handles[r.order.Share].folder, r.watchdogPid()
	// The call lasts for as long as its roster cannot be read.
	if err := errors.Join(os.Rename(f.path(rosterFile), f.path("aside")), syscall.Mkfifo(f.path(rosterFile), 0o600)); err != nil {
		t.Fatal(err)
	}
	r.write("end", "")
	state := r.await(func(s *wire.ShareState) bool { return s.Exit != nil })
	if state.Stopped != 0 || state.Exit.Outcome != wire.Outcome_OUTCOME_FAILED || state.Exit.ExitCode != 3 {
		t.Errorf("in the call, it is %v", state)
	}
	r.eventually("the exit is saved", func() bool { return f.report(r.order.Share).State.Stopped != 0 })
	r.scripts.Close()
	if err := errors.Join(syscall.Kill(pid, syscall.SIGKILL), os.Rename(f.path("aside"), f.path(rosterFile))); err != nil {
		t.Fatal(err)
	}
	r.open()
	if end := r.awaitEnd(wire.Outcome_OUTCOME_FAILED); !end.Whole || end.ExitCode != 3 {
		t.Errorf("it ended as %v", end)
	}
}

func TestTheRollCallIsNoPartOfAScriptsLength(t *testing.T) {
	r := newRig(t, awaitsEnd)
	r.lead(r.another(0).standBy())
	f := r.scripts.handles[r.order.Share].folder
	// The call lasts until its roster has been read.
	if err := errors.Join(os.Remove(f.path(rosterFile)), syscall.Mkfifo(f.path(rosterFile), 0o600)); err != nil {
		t.Fatal(err)
	}
	r.write("end", "")
	r.await(func(s *wire.ShareState) bool { return s.Exit != nil })
	time.Sleep(2 * time.Second)
	stillCalling := int64(Now())
	if err := os.WriteFile(f.path(rosterFile), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if end := r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED); end.Ended >= stillCalling || end.Ended < end.Stopped {
		t.Errorf("the call went on at %d, and it ended as %v", stillCalling, end)
	}
}

func TestASlowRollCallPutsOffNoReceipt(t *testing.T) {
	r := newRig(t, awaitsEnd)
	r.lead(r.another(0).standBy())
	f := r.scripts.handles[r.order.Share].folder
	// The call lasts until its roster has been read.
	if err := errors.Join(os.Remove(f.path(rosterFile)), syscall.Mkfifo(f.path(rosterFile), 0o600)); err != nil {
		t.Fatal(err)
	}
	r.write("end", "")
	blank := agent.BlankReceipt(r.order.Share, r.order.Job, r.order.Task, r.order.Task.Script)
	r.eventually("a receipt", func() bool { return lookForReceipt(blank).Exit != nil })
	if err := os.WriteFile(f.path(rosterFile), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED)
}

// deafAddress returns one that takes so many connections, and then drops every try, as across a cut, because its queue is full.
func deafAddress(t *testing.T, after int) string {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	raw, err := listener.SyscallConn()
	if err != nil || raw.Control(func(fd uintptr) { err = syscall.Listen(int(fd), after) }) != nil || err != nil {
		t.Fatal("cannot shorten the queue:", err)
	}
	first, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { first.Close() })
	return listener.Addr().String()
}

func TestARollCallTellsACutFromANodeThatIsSlowOrHasStopped(t *testing.T) {
	for _, fault := range []string{"cut", "slow", "stopped"} {
		t.Run(fault, func(t *testing.T) {
			r := newRig(t, awaitsEnd+"; exit 1")
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			other := r.another(0)
			endpoint := proto.CloneOf(other.standBy())
			switch fault {
			case "cut":
				endpoint.Address = deafAddress(t, 0)
			case "slow":
				endpoint.Address = listener.Addr().String()
			default:
				other.shutDown()
			}
			r.lead(endpoint)
			r.write("end", "")
			if end := r.awaitEnd(wire.Outcome_OUTCOME_FAILED); end.Whole || end.Unreached != (fault == "cut") {
				t.Errorf("got %v", end)
			}
		})
	}
}

func TestAFailedScriptTellsOfThePartnersThatItCanNoLongerReach(t *testing.T) {
	const here, noRoute = "127.0.0.1", "224.0.0.1" // The kernel sends nothing for a connection to a group.
	r := newRig(t, awaitsEnd+"; exit 1")
	r.order.Setting.Meeting = &wire.Meeting{Leads: []string{here, here, here, noRoute}}
	r.scripts.Start(r.order)
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	time.Sleep(3 * time.Second) // Nothing tells of its first tries.
	r.scripts.Introduce(&wire.Roster{Share: r.order.Share, Places: []*wire.Place{{Piece: 2, Version: 1, Lead: noRoute}}})
	r.eventually("it has the places", func() bool { return r.scripts.handles[r.order.Share].folder.has(placesFile) })
	r.write("end", "")
	if end := r.awaitEnd(wire.Outcome_OUTCOME_FAILED); !slices.Equal(end.CutFrom, []int32{2}) {
		t.Errorf("got %v", end)
	}
}
