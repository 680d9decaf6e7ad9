package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"
)

func TestMuteConnectionsMakeRoomForNewOnes(t *testing.T) {
	server := &Transport{}
	listener := server.Guard(must(net.Listen("tcp", "127.0.0.1:0")))
	defer listener.Close()
	var dialled, accepted []net.Conn
	for i := range mostMute + 3 {
		dialled, accepted = append(dialled, must(net.Dial("tcp", listener.Addr().String()))), append(accepted, must(listener.Accept()))
		defer dialled[i].Close()
		defer accepted[i].Close()
		if i == 0 {
			must(server.Admit(&tls.ClientHelloInfo{Conn: accepted[0]}))
		}
	}
	for i, conn := range accepted {
		_, _ = conn.Write([]byte{1}) // The read says whether it worked.
		if _, err := dialled[i].Read(make([]byte, 1)); errors.Is(err, io.EOF) != (i == 1 || i == 2) {
			t.Errorf("reading connection %d gave %v", i, err)
		}
	}
}

// busiestSecond returns the most tries in a second, when each of a cluster's agents waits as it is told.
func busiestSecond(agents int, wait func(*rota) time.Duration) (most, seconds int) {
	var tries []int
	for range agents {
		second := int(wait(newRota(agents)).Seconds())
		tries = append(tries, make([]int, max(0, second+1-len(tries)))...)
		tries[second]++
	}
	return slices.Max(tries), len(tries)
}

func TestAgentsThatWereTurnedAwayComeBackEvenly(t *testing.T) {
	for _, c := range []struct{ agents, failed, most, seconds int }{
		{100_000, 1, 4000, 30}, {100_000, 9, 4000, 30}, {10_000, 1, 4000, 3}, {10_000, 2, 1100, 12}, {10_000, 99, 500, 30},
	} {
		most, seconds := busiestSecond(c.agents, func(r *rota) time.Duration { return r.untilTurn(c.failed) })
		if most > c.most || seconds != c.seconds {
			t.Errorf("%+v: they came within %d s, and %d in one", c, seconds, most)
		}
	}
}

func TestOnlyACrowdMakesAnAgentWaitForItsTurn(t *testing.T) {
	r := newRota(100_000)
	if r.noteTry(&net.OpError{Err: syscall.ECONNREFUSED}); r.turnedAway.Load() {
		t.Error("a replica that is not running was taken for a crowded one")
	}
	if r.noteTry(errRejected); !r.turnedAway.Load() {
		t.Error("a rejection was ignored")
	}
	r.noteTry(nil)
	<-r.letIn
	if r.turnedAway.Load() {
		t.Error("it still waits, though it has been let in")
	}
}
