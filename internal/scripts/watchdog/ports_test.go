package watchdog

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

const loopback = "127.0.0.1"

// armAs makes the rig's share a workflow's piece, and returns the port that is set aside for it.
func (r *rig) armAs(piece int32) int {
	port := r.scripts.Reserve(r.order.Share, loopback, 0)
	if port < jobenv.FirstPort || port >= jobenv.FirstPort+jobenv.Ports {
		r.Fatalf("port %d was set aside", port)
	}
	meeting := &wire.Meeting{Leads: []string{loopback, loopback}, Rendezvous: "word", Ports: []int32{1, 1}}
	meeting.Ports[piece] = port
	r.order.Task.Piece, r.order.Lease, r.order.Setting.Host, r.order.Setting.Meeting = piece, int64(time.Hour), loopback, meeting
	return int(port)
}

func isFree(port int) bool {
	listener, err := step.Listen(loopback, port)
	if err == nil {
		listener.Close()
	}
	return err == nil
}

func (r *rig) wantEndpointOpen() {
	r.Helper()
	endpoint := step.EndpointOfPiece(r.order, 1)
	config, err := step.Lock(endpoint.Key)
	if err != nil {
		r.Fatal(err)
	}
	conn, err := tls.Dial("tcp", endpoint.Address, config)
	if err != nil {
		r.Fatal(err)
	}
	conn.Close()
}

func TestAHetjobsPortIsNeverFreeBetweenArmingAndItsEnd(t *testing.T) {
	r := newRig(t, "true")
	port := r.armAs(1)
	r.order.Task.Script.Hetjob, r.order.Window.Opens = true, int64(Now().Add(200*time.Millisecond))
	r.scripts.Start(r.order)
	r.eventually("it has started", func() bool {
		if isFree(port) {
			t.Fatal("another program could take the port")
		}
		return r.await(func(*wire.ShareState) bool { return true }).Ran
	})
	r.wantEndpointOpen()
	r.scripts.Kill(&wire.KillShare{Share: r.order.Share, Outcome: wire.Outcome_OUTCOME_COMPLETED})
	r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED)
	r.eventually("the port is free", func() bool { return isFree(port) })
}

func TestAShareThatReplacesAnotherListensWhereItsPartnersExpect(t *testing.T) {
	r := newRig(t, "true")
	agreed := r.armAs(1)
	r.order.Task.Script.Hetjob = true
	r.scripts.Reserve(r.order.Share+1, loopback, 0)
	r.scripts.Release(r.order.Share)
	r.eventually("the port is free", func() bool { return isFree(agreed) })
	r.order.Share++
	r.scripts.Start(r.order)
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	r.wantEndpointOpen()
}

func TestAScriptIsToldThePortThatWasFound(t *testing.T) {
	r := newRig(t, "echo $TUTTI_PORT; echo $$ >pids; exec sleep 600")
	port := r.armAs(0)
	r.scripts.Release(r.order.Share)
	r.scripts.Start(r.order)
	r.pids(1)
	if told := strings.TrimSpace(r.file("tutti-1001-0.out")); told != strconv.Itoa(port) || !isFree(port) {
		t.Errorf("the script was told %q, and port %d is free: %v", told, port, isFree(port))
	}
}

func TestAnOrdinaryJobIsNotToldAPortThatIsTaken(t *testing.T) {
	r := newRig(t, "echo $TUTTI_PORT")
	r.order.Setting.Host = loopback
	for {
		r.order.Setting.Meeting = &wire.Meeting{Rendezvous: rand.Text()}
		if taken, err := step.Listen(loopback, jobenv.Port(r.order, 0)); err == nil {
			defer taken.Close()
			break
		} else if !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatal(err)
		}
	}
	r.run(wire.Outcome_OUTCOME_COMPLETED)
	if told, err := strconv.Atoi(strings.TrimSpace(r.file("tutti-1001.out"))); err != nil || told == jobenv.Port(r.order, 0) {
		t.Errorf("the script was told port %d (%v), and %d is taken", told, err, jobenv.Port(r.order, 0))
	}
}
