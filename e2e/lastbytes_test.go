package e2e

import (
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

const missesLastBytes = "the last bytes of piece 0 may not have reached piece store"

// awaitLastBytes returns once a workflow is shown to wait for them.
func (f *facility) awaitLastBytes(id uint64) {
	f.await(id, "the sender's exit", func(job *tuttiv1.Job) bool {
		return strings.Contains(job.Summary.Reason, "its last bytes have yet to reach piece store")
	})
}

// sendingALine returns a workflow whose first piece, which has a limit of its own, sends one to a far store once its folder has
// the file "send", and exits. The store does not listen, and exits once its folder has the file "leave".
func sendingALine(home, coast *facility, service bool, limit time.Duration) uint64 {
	spec := home.across(coast, "#!/bin/bash\necho > began\n"+awaitFile("send")+"\necho hi > /dev/tcp/$TUTTI_HOST_STORE/$TUTTI_PORT_STORE",
		"echo $TUTTI_HOST_STORE:$TUTTI_PORT_STORE > address\n"+awaitFile("leave"))
	spec.Limit, spec.Pieces[0].Limit, spec.Pieces[1].Name, spec.Pieces[1].Service = 3600, limit.Seconds(), "store", service
	return home.submit(spec).Id
}

func newPartners(t *testing.T) (home, coast *facility) {
	t.Parallel()
	home, coast = newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, coast, 20*time.Millisecond)
	coast.offer(home)
	return home, coast
}

// owingALine returns such a workflow, whose sender has completed.
func owingALine(t *testing.T, service bool) (home, coast *facility, id uint64) {
	home, coast = newPartners(t)
	id = sendingALine(home, coast, service, time.Hour)
	home.touch("send")
	home.awaitLastBytes(id)
	return home, coast, id
}

// listenForTheLine returns what says how each connection to the store went.
func (f *facility) listenForTheLine() chan string {
	heard := make(chan string, 1)
	serveAll(f.T, must(net.Listen("tcp", f.read("address")))(f), func(conn net.Conn) { heard <- fmt.Sprint(io.Copy(io.Discard, conn)) })
	return heard
}

func (f *facility) wantDelivery(id uint64, heard chan string) {
	f.Helper()
	f.sh.shows(f.finish(id, tuttiv1.State_STATE_COMPLETED).Summary.Reason, "^$")
	f.eventually("the line", func() bool { return len(heard) > 0 })
	f.sh.shows(<-heard, "^3 <nil>$")
}

func TestAWorkflowFailsIfLastBytesHaveNotReachedAServiceByTheirSendersLimit(t *testing.T) {
	home, coast := newPartners(t)
	home.touch("send")
	id := sendingALine(home, coast, true, 15*time.Second)
	home.sh.shows(home.finish(id, tuttiv1.State_STATE_FAILED).Summary.Reason, missesLastBytes)
}

func TestAWorkflowFailsIfEitherPorterDiesWithLastBytesForAService(t *testing.T) {
	t.Parallel()
	for i, whose := range []string{"the sender's", "the reader's"} {
		t.Run(whose, func(t *testing.T) {
			home, coast := newPartners(t)
			home.touch("send")
			id := sendingALine(home, coast, true, time.Hour)
			home.awaitLastBytes(id)
			f := []*facility{home, coast}[i]
			f.eventually("a porter", func() bool { return f.porters() != nil })
			f.signalPorters(syscall.SIGKILL)
			if i == 1 {
				heard := coast.listenForTheLine() // The line may have yet to cross, and then it reaches the next porter.
				job := home.await(id, "its end", func(job *tuttiv1.Job) bool { return job.Ended != 0 })
				if job.Summary.State == tuttiv1.State_STATE_COMPLETED {
					home.wantDelivery(id, heard)
					return
				}
			}
			home.sh.shows(home.finish(id, tuttiv1.State_STATE_FAILED).Summary.Reason, missesLastBytes)
		})
	}
}

func TestAWorkflowSaysThatAReaderExitedWithoutLastBytes(t *testing.T) {
	home, coast, id := owingALine(t, false)
	coast.touch("leave")
	home.sh.shows(home.finish(id, tuttiv1.State_STATE_COMPLETED).Summary.Reason, missesLastBytes)
}

func TestTheWaitForLastBytesOutlastsTheirSendersAgent(t *testing.T) {
	home, coast, id := owingALine(t, true)
	check(t, home.kill(ash, "cluster")())
	home.wantDelivery(id, coast.listenForTheLine())
}

// The sender exits at once, so its lease is 40 s at most.
func TestLastBytesOutlastAnOutageThatOutlastsTheirSendersLease(t *testing.T) {
	home, coast, id := owingALine(t, true)
	coast.eventually("a porter", func() bool { return coast.porters() != nil })
	coast.signalPorters(syscall.SIGSTOP)
	defer coast.signalPorters(syscall.SIGKILL)
	time.Sleep(50 * time.Second)
	heard := coast.listenForTheLine()
	coast.signalPorters(syscall.SIGCONT)
	home.wantDelivery(id, heard)
}

// A paused porter stands for a machine that has died.
func TestACompletedPieceKeepsNoNodesForAServiceThatHasEnded(t *testing.T) {
	home, coast, id := stalledFeed(t)
	coast.touch("leave")
	home.sh.shows(home.finish(id, tuttiv1.State_STATE_COMPLETED).Summary.Reason, missesLastBytes)
}
