package step

import (
	"crypto/tls"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/wire"
)

func TestAStepWaitsOutEveryKindOfCut(t *testing.T) {
	for _, cause := range []error{syscall.EINVAL, syscall.EACCES, syscall.EPERM, syscall.EHOSTDOWN, syscall.ENETDOWN, syscall.EADDRNOTAVAIL} {
		endpoint, _ := openEndpoint(t)
		conn, err := dial(t.Context(), failing(2, cause), endpoint, 0)
		if err != nil {
			t.Errorf("after %v, the dial gave up", cause)
			continue
		}
		conn.Close()
	}
}

// playNode hangs up on a launch, and then gives each question whether it is sound an answer.
func playNode(t *testing.T, answers ...*wire.Reception) []*wire.Endpoint {
	lock, err := Lock("key")
	if err != nil {
		t.Fatal(err)
	}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", lock)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for _, answer := range append([]*wire.Reception{nil}, answers...) {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			link, errand := NewLink(conn, conn), &wire.Errand{}
			if link.Receive(errand) == nil && errand.GetSound() {
				link.Send(answer)
			} else {
				_ = link.Receive(&wire.ToTasks{})
			}
			conn.Close()
		}
	}()
	return []*wire.Endpoint{{Address: listener.Addr().String(), Key: "key"}}
}

func TestAStepThatLostOnlyItsConnectionAwaitsNoStop(t *testing.T) {
	t.Parallel()
	way := playNode(t, &wire.Reception{Trouble: "its job is being stopped"}, &wire.Reception{})
	part := &Part{Group: &Group{}, Request: &Request{Input: "none"}}
	part.describe(nil, nil)
	part.taskSets = []*taskSet{newTaskSet(way, "n1", part)}
	ended := make(chan int)
	go func() {
		code, _ := (&Job{Warn: func(string) {}}).drive([]*Part{part}, []*task{{part: part}})
		ended <- code
	}()
	select {
	case code := <-ended:
		if code != 1 {
			t.Errorf("the step ended with %d", code)
		}
	case <-time.After(Patience / 5):
		t.Error("the step still waits")
	}
}

func TestOutputThatWasBackedUpInACutComesSoonAfterTheHeal(t *testing.T) {
	t.Parallel()
	endpoint, accepted := openEndpoint(t)
	caller, err := dial(t.Context(), net.Dialer{}, endpoint, 0)
	if err != nil {
		t.Fatal(err)
	}
	node := <-accepted
	defer node.Close()
	// Small buffers are soon full.
	if err := socketOf(caller).SetReadBuffer(8 * Chunk); err != nil {
		t.Fatal(err)
	}
	go func() {
		link := NewLink(node, node)
		for range 1000 {
			link.Send(&wire.FromTasks{Body: &wire.FromTasks_Output{Output: make([]byte, Chunk)}})
		}
		link.Send(&wire.FromTasks{Body: &wire.FromTasks_Done{Done: true}})
	}()
	awaitSocket(t, node, func(info *unix.TCPInfo, _ time.Duration) bool { return info.Snd_wnd == 0 })
	heals := []func(){cut(t, socketOf(caller)), cut(t, socketOf(node))}
	ended := make(chan error)
	go func() {
		set := &taskSet{way: []*wire.Endpoint{endpoint}, link: NewLink(caller, caller), close: caller.Close, ended: make(chan struct{})}
		ended <- set.follow(func(*taskSet, *wire.FromTasks) {})
	}()
	// The node has just asked for room, and will next do so in over 25 s.
	awaitSocket(t, node, func(info *unix.TCPInfo, _ time.Duration) bool { return info.Backoff >= 7 })
	for _, heal := range heals {
		heal()
	}
	select {
	case err := <-ended:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(20 * time.Second):
		t.Error("the output is still on its way")
	}
}
