package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tutti/api/tuttiv1"
)

// The kernel tells of a reset only once, and may tell the tunnel's writer and not its reader.
func TestAResetCrossesATunnelThatIsBusyBothWays(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, coast, 0)
	coast.offer(home)
	s := startSpread(home, coast)
	s.serve(1, func(conn net.Conn) {
		_, _ = io.CopyN(io.Discard, conn, 1)
		time.Sleep(200 * time.Millisecond)
		_ = conn.(*net.TCPConn).SetLinger(0)
	})
	var all errgroup.Group
	all.SetLimit(2)
	for range 24 {
		conn := s.dial(0, 1)
		all.Go(func() error {
			wrote := make(chan error, 1)
			go func() {
				_, err := conn.Write(make([]byte, 6<<20))
				wrote <- err
			}()
			if _, err := io.Copy(io.Discard, conn); err == nil && !strings.Contains(fmt.Sprint(<-wrote), "reset") {
				return fmt.Errorf("a connection from %v had a clean end", conn.LocalAddr())
			}
			return nil
		})
	}
	check(t, all.Wait())
}

func TestARestartedPieceHasItsTunnelsAgain(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, coast, 0)
	coast.offer(home)
	s := startSpread(home, coast)
	s.echo(0)
	s.greet(1, 0).Close()
	told := fmt.Sprint("told-", s.id)
	check(t, os.Remove(filepath.Join(coast.work, told)))
	home.run(0, "restart-piece", fmt.Sprint(s.id, "+1"))
	s.told[1] = strings.Fields(coast.read(told))
	s.echo(1)
	check(t, isEchoed(s.greet(0, 1), 1<<20))
	check(t, isEchoed(s.greet(1, 0), 1<<20))
}

// sendsAndEnds has a guest send a megabyte and a few bytes, and end long before anyone listens.
func sendsAndEnds(t *testing.T, home, coast *facility) {
	spec := home.across(coast, "echo ${TUTTI_LEADS%,*}:$TUTTI_PORT > address; until [ -e done ]; do sleep 0.1; done",
		"#!/bin/bash\nfor size in 1000000 7; do head -c $size /dev/zero > /dev/tcp/${TUTTI_LEADS%,*}/$TUTTI_PORT; done; echo > sent")
	spec.Limit = 300
	id := home.submit(spec).Id
	coast.read("sent")
	time.Sleep(30 * time.Second)
	var heard atomic.Int64
	serveAll(t, must(net.Listen("tcp", home.read("address")))(t), func(conn net.Conn) {
		if n, err := io.Copy(io.Discard, conn); err == nil {
			heard.Add(n)
		}
	})
	home.eventually("every byte", func() bool { return heard.Load() == 1000007 })
	home.touch("done")
	home.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestATunnelKeepsAnEndedScriptsBytesForALateListener(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, coast, 0)
	coast.offer(home)
	sendsAndEnds(t, home, coast)
}

func TestAShortMessageOutlastsItsSendersTunnel(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, coast, 0)
	coast.offer(home)
	home.submit(home.across(coast, "echo ${TUTTI_LEADS%,*}:$TUTTI_PORT > address; sleep 600",
		"#!/bin/bash\nhead -c 200000 /dev/zero > /dev/tcp/${TUTTI_LEADS%,*}/$TUTTI_PORT; echo > sent"))
	coast.read("sent")
	time.Sleep(5 * time.Second)
	heard := make(chan string, 1)
	serveAll(t, must(net.Listen("tcp", home.read("address")))(t), func(conn net.Conn) { heard <- fmt.Sprint(io.Copy(io.Discard, conn)) })
	home.eventually("the message", func() bool { return len(heard) > 0 })
	home.sh.shows(<-heard, "^200000 <nil>$")
}

func TestATunnelsListeningEndIsResetIfTheCallerLosesIt(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, coast, 0)
	coast.offer(home)
	s, ended := startSpread(home, coast), make(chan error, 1)
	s.serve(0, func(conn net.Conn) {
		_, _ = conn.Write([]byte(s.nameOf(0)))
		_, err := io.Copy(io.Discard, conn)
		ended <- err
	})
	home.await(s.id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	s.greet(1, 0)
	coast.restartWithPorters()
	home.eventually("the reset", func() bool { return len(ended) > 0 })
	home.sh.shows(fmt.Sprint(<-ended), "reset")
}

// feeding returns a workflow whose model sends a few bytes to a service at the other site, and exits, once its folder has the file "send".
func feeding(t *testing.T, service int) (sites [2]*facility, id uint64) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, coast, 200*time.Millisecond)
	coast.offer(home)
	const model = "#!/bin/bash\nuntil [ -e send ]; do sleep 0.1; done; head -c 100000 /dev/zero > /dev/tcp/$TUTTI_HOST_STORE/$TUTTI_PORT_STORE; echo > sent"
	spec := home.across(coast, model, model)
	store := spec.Pieces[service]
	store.Name, store.Service, store.Script.Text = "store", true, "echo $TUTTI_HOST_STORE:$TUTTI_PORT_STORE > address; sleep 600"
	spec.Limit = 3600
	id = home.submit(spec).Id
	home.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	return [2]*facility{home, coast}, id
}

func TestAFarServiceIsStoppedOnlyOnceItHasACompletedScriptsBytes(t *testing.T) {
	t.Parallel()
	for service, where := range []string{"at home", "abroad"} {
		t.Run(where, func(t *testing.T) {
			sites, id := feeding(t, service)
			var heard atomic.Int64
			serveAll(t, must(net.Listen("tcp", sites[service].read("address")))(t), func(conn net.Conn) {
				n, _ := io.Copy(io.Discard, conn)
				heard.Add(n)
			})
			sites[1-service].touch("send")
			sites[0].finish(id, tuttiv1.State_STATE_COMPLETED)
			if heard.Load() != 100000 {
				t.Errorf("the service had %d bytes", heard.Load())
			}
		})
	}
}

func TestACancelEndsTheWaitForAScriptsBytesToReachAService(t *testing.T) {
	sites, id := feeding(t, 1)
	home, coast := sites[0], sites[1]
	coast.eventually("a porter", func() bool { return coast.porters() != nil })
	coast.signalPorters(syscall.SIGSTOP)
	defer coast.signalPorters(syscall.SIGKILL)
	defer home.signalPorters(syscall.SIGKILL)
	time.Sleep(5 * time.Second) // The lease grows.
	home.touch("send")
	home.read("sent")
	time.Sleep(3 * time.Second)
	must(home.client.Cancel(home.ctx, id))(t)
	cancelled := time.Now()
	home.await(id, "its end", func(job *tuttiv1.Job) bool { return job.Ended != 0 })
	home.finish(home.submit(home.spec(int32(len(home.Config.Clusters[0].Nodes)), time.Minute, "true")).Id, tuttiv1.State_STATE_COMPLETED)
	home.within("the next job on its node", cancelled, time.Now(), aloneLimit)
}

// callingTheEnded returns a workflow with a service at home, whose model has sent a line to a far piece that had completed. That piece's agent is down.
func callingTheEnded(t *testing.T) (home *facility, id uint64) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, coast, 20*time.Millisecond)
	coast.offer(home)
	spec := home.across(coast, "#!/bin/bash\n"+awaitFile("send")+"\necho hi > /dev/tcp/$TUTTI_HOST_VIEWER/$TUTTI_PORT_VIEWER; echo yes > sent", "true")
	store := home.spec(1, time.Hour, "sleep 600").Pieces[0]
	store.Name, store.Service, spec.Pieces[1].Name = "store", true, "viewer"
	spec.Pieces, spec.Limit = append(spec.Pieces, store), 3600
	id = home.submit(spec).Id
	viewer := home.await(id, "the viewer's end", farPieceHasEnded).Runs[1]
	time.Sleep(5 * time.Second) // The lease grows, or it would end the wait.
	must(coast.Kill(coast.agentOf(viewer.Nodes)))(t)
	home.touch("send")
	home.read("sent")
	return home, id
}

func farPieceHasEnded(job *tuttiv1.Job) bool { return len(job.Runs) > 1 && job.Runs[1].Ended != 0 }

func TestACallToAFarPieceThatHasCompletedDoesNotWaitForItsMachine(t *testing.T) {
	home, id := callingTheEnded(t)
	home.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestACallToAFarPieceThatWasCancelledIsReset(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, coast, 20*time.Millisecond)
	coast.offer(home)
	s := startSpread(home, coast)
	home.await(s.id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	home.run(0, "cancel", fmt.Sprint(s.id, "+1"))
	home.await(s.id, "the far piece's end", farPieceHasEnded)
	time.Sleep(3 * time.Second) // Its site forgets the run.
	conn, ended := s.dial(0, 1), make(chan error, 1)
	go func() {
		_, err := io.Copy(io.Discard, conn)
		ended <- err
	}()
	home.eventually("the reset", func() bool { return len(ended) > 0 })
	home.sh.shows(fmt.Sprint(<-ended), "reset")
}

// feedingTheDeaf returns a workflow whose model has completed, some seconds ago, and whose service has yet to listen.
func feedingTheDeaf(t *testing.T, service int) (home, store *facility, id uint64) {
	sites, id := feeding(t, service)
	time.Sleep(5 * time.Second) // The lease grows.
	sites[1-service].touch("send")
	sites[1-service].read("sent")
	time.Sleep(8 * time.Second)
	sites[0].await(id, "a service that runs on", func(job *tuttiv1.Job) bool { return len(job.Runs) > 1 && job.Runs[service].Ended == 0 })
	return sites[0], sites[service], id
}

func TestAFarServiceThatListensLateGetsACompletedScriptsBytes(t *testing.T) {
	t.Parallel()
	for service, where := range []string{"at home", "abroad"} {
		t.Run(where, func(t *testing.T) {
			home, store, id := feedingTheDeaf(t, service)
			var heard atomic.Int64
			serveAll(t, must(net.Listen("tcp", store.read("address")))(t), func(conn net.Conn) {
				n, _ := io.Copy(io.Discard, conn)
				heard.Add(n)
			})
			home.finish(id, tuttiv1.State_STATE_COMPLETED)
			home.eventually("every byte", func() bool { return heard.Load() == 100000 })
		})
	}
}

func TestAFarServicesEndEndsTheWaitForItToListen(t *testing.T) {
	home, _, id := feedingTheDeaf(t, 1)
	home.run(0, "signal", "TERM", fmt.Sprint(id, "+store"))
	home.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestASenderThatWaitsForAFarServiceIsFreedByEitherOnesCancel(t *testing.T) {
	t.Parallel()
	for piece, want := range map[string]tuttiv1.State{"0": tuttiv1.State_STATE_CANCELLED, "store": tuttiv1.State_STATE_COMPLETED} {
		t.Run(piece, func(t *testing.T) {
			home, _, id := feedingTheDeaf(t, 1)
			home.awaitLastBytes(id)
			home.run(0, "cancel", fmt.Sprint(id, "+", piece))
			home.finish(id, want)
			home.finish(home.submit(home.spec(int32(len(home.Config.Clusters[0].Nodes)), time.Minute, "true")).Id, tuttiv1.State_STATE_COMPLETED)
		})
	}
}

// The model exits at once, so its lease is 40 s at most.
func TestAWorkingTunnelOutlastsItsCompletedScriptsLease(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, coast, 200*time.Millisecond)
	coast.offer(home)
	spec := home.across(coast, "#!/bin/bash\necho hi > /dev/tcp/$TUTTI_HOST_STORE/$TUTTI_PORT_STORE; echo > sent",
		"echo $TUTTI_HOST_STORE:$TUTTI_PORT_STORE > address; sleep 600")
	spec.Limit, spec.Pieces[1].Name, spec.Pieces[1].Service = 3600, "store", true
	id, heard := home.submit(spec).Id, make(chan string, 1)
	home.read("sent")
	time.Sleep(50 * time.Second)
	serveAll(t, must(net.Listen("tcp", coast.read("address")))(t), func(conn net.Conn) { heard <- fmt.Sprint(io.Copy(io.Discard, conn)) })
	home.finish(id, tuttiv1.State_STATE_COMPLETED)
	home.eventually("the line", func() bool { return len(heard) > 0 })
	home.sh.shows(<-heard, "^3 <nil>$")
}
