package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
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

func TestAgentsThatWereTurnedAwayComeBackEvenly(t *testing.T) {
	for agents, seconds := range map[int]int{100_000: 30, 10_000: 3} {
		var tries []int
		for range agents {
			second := int(newRota(agents).untilTurn().Seconds())
			tries = append(tries, make([]int, max(0, second+1-len(tries)))...)
			tries[second]++
		}
		if slices.Max(tries) > 4000 || len(tries) != seconds {
			t.Errorf("%d agents came so many in each second: %v", agents, tries)
		}
	}
}

func TestOnlyACrowdMakesAnAgentWaitForItsTurn(t *testing.T) {
	r := newRota(100_000)
	if r.noteTry(&net.OpError{Err: syscall.ECONNREFUSED}); r.turnedAway.Load() {
		t.Error("a replica that is not running was taken for a crowded one")
	}
	if r.noteTry(io.EOF); !r.turnedAway.Load() {
		t.Error("a rejection was ignored")
	}
	r.noteTry(nil)
	<-r.letIn
	if r.turnedAway.Load() {
		t.Error("it still waits, though it has been let in")
	}
}
