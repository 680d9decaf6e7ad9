package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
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
