package e2e

import (
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
)

// expectDelay ends the test of a known issue, in which a job's first piece has not ended five seconds on. A stalled machine may hide that.
func (f *facility) expectDelay(issue string, id uint64, harm string) {
	time.Sleep(5 * time.Second)
	job := f.await(id, "an answer", func(*tuttiv1.Job) bool { return true })
	if len(job.Runs) > 0 && job.Runs[0].Ended != 0 {
		f.Skipf("the known issue %q did not show", issue)
	}
	knownbug.Expect(f.T, issue, fmt.Errorf("%s: %s", harm, job.Summary.Reason))
}

// stalledFeed returns a preemptible workflow whose model has all of its home's nodes, and has completed with a line
// in a stalled tunnel. The far service exits once its folder has the file "leave".
func stalledFeed(t *testing.T) (home, coast *facility, id uint64) {
	t.Parallel()
	home, coast = newFacility(t, "home", "ash", 0, beamline), newFacility(t, "coast", "petrel", 0)
	join(home, coast, 20*time.Millisecond)
	coast.offer(home)
	spec := home.across(coast,
		"#!/bin/bash\nexec 3<> /dev/tcp/$TUTTI_HOST_STORE/$TUTTI_PORT_STORE; read <&3; echo yes > met\n"+awaitFile("send")+"\necho hi >&3; echo yes > sent",
		"echo $TUTTI_HOST_STORE:$TUTTI_PORT_STORE > address\n"+awaitFile("leave"))
	spec.Limit, spec.Preemptible, spec.Grace = 3600, true, new(0.0)
	spec.Pieces[0].Nodes, spec.Pieces[1].Name, spec.Pieces[1].Service = 4, "store", true
	id = home.submit(spec).Id
	serveAll(t, must(net.Listen("tcp", coast.read("address")))(t), func(conn net.Conn) {
		fmt.Fprintln(conn, "hello")
		_, _ = io.Copy(io.Discard, conn)
	})
	home.read("met")
	t.Cleanup(func() {
		home.signalPorters(syscall.SIGKILL)
		coast.signalPorters(syscall.SIGKILL)
	})
	coast.signalPorters(syscall.SIGSTOP)
	home.touch("send")
	home.read("sent")
	return home, coast, id
}

func TestKnownAnUrgentJobWaitsForACompletedPiecesBytes(t *testing.T) {
	home, _, _ := stalledFeed(t)
	time.Sleep(time.Second) // Word of the model's exit comes first.
	urgent := home.spec(1, time.Minute, "true")
	urgent.Urgent, urgent.Account = true, "beamline"
	home.expectDelay("T33-3", home.submit(urgent).Id, "the urgent job has not run")
}
