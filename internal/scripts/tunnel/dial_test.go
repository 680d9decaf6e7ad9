package tunnel

import (
	"fmt"
	"net"
	"os"
	"regexp"
	"syscall"
	"testing"
	"time"
)

// Left to the kernel, the first socket would be the only one for two minutes.
func TestACallThatFindsTheQueueFullIsMadeAgain(t *testing.T) {
	service := listen(t)
	raw, _ := service.SyscallConn()                                      // It is open.
	_ = raw.Control(func(fd uintptr) { _ = syscall.Listen(int(fd), 0) }) // As above.
	_, far := newEnds(t)
	far.own = service.Addr().String()
	first, err := far.dial(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	for !hasCaller(service) {
		time.Sleep(time.Millisecond)
	}
	dialled := make(chan error, 1)
	go func() {
		conn, err := far.dial(t.Context())
		if err == nil {
			conn.Close()
		}
		dialled <- err
	}()
	unanswered := regexp.MustCompile(fmt.Sprintf(`:(\w+) \w+:%04X 02 `, service.Addr().(*net.TCPAddr).Port))
	for ports, since := map[string]bool{}, time.Now(); len(ports) < 3; time.Sleep(10 * time.Millisecond) {
		sockets, err := os.ReadFile("/proc/net/tcp")
		if err != nil || time.Since(since) > time.Minute {
			t.Fatalf("it has called from %v: %v", ports, err)
		}
		if found := unanswered.FindSubmatch(sockets); found != nil {
			ports[string(found[1])] = true
		}
	}
	if conn, err := service.Accept(); err == nil {
		conn.Close()
	}
	if err := <-dialled; err != nil {
		t.Error(err)
	}
}
