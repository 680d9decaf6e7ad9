package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tutti/api/tuttiv1"
)

// A spread is a running workflow with a piece at each of some sites. The test listens and dials in its scripts' stead.
type spread struct {
	*facility
	id uint64
	// told[i][j] is where piece i was told that piece j listens.
	told [][]string
}

func startSpread(sites ...*facility) *spread {
	home, spec := sites[0], &tuttiv1.JobSpec{Limit: 600}
	text := "echo"
	for i := range sites {
		text += fmt.Sprintf(" $TUTTI_HOST_P%d:$TUTTI_PORT_P%[1]d", i)
	}
	for i, f := range sites {
		cluster := f.Config.Clusters[0].Name
		if f != home {
			cluster = f.name + "/" + cluster
		}
		script := &tuttiv1.Script{Text: text + " > told-$TUTTI_HOME_JOB_ID; exec sleep 600", Dir: f.work}
		spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Name: fmt.Sprint("p", i), Cluster: cluster, Nodes: 1, Script: script})
	}
	s := &spread{facility: home, id: home.submit(spec).Id}
	for _, f := range sites {
		s.told = append(s.told, strings.Fields(f.read(fmt.Sprint("told-", s.id))))
	}
	return s
}

// serve has a piece take connections.
func (s *spread) serve(piece int, each func(net.Conn)) {
	serveAll(s.T, must(net.Listen("tcp", s.told[piece][piece]))(s), each)
}

func serveAll(t *testing.T, listener net.Listener, each func(net.Conn)) {
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				each(conn)
			}()
		}
	}()
}

// echo has a piece say who it is, and then repeat what it hears.
func (s *spread) echo(piece int) {
	s.serve(piece, func(conn net.Conn) { _, _ = io.Copy(conn, io.MultiReader(strings.NewReader(s.nameOf(piece)), conn)) })
}

func (s *spread) nameOf(piece int) string { return fmt.Sprintf("%d+%d", s.id, piece) }

func (s *spread) dial(from, to int) *net.TCPConn {
	conn := must(net.Dial("tcp", s.told[from][to]))(s)
	s.Cleanup(func() { conn.Close() })
	deadline, _ := s.ctx.Deadline()
	check(s, conn.SetDeadline(deadline))
	return conn.(*net.TCPConn)
}

func hears(conn net.Conn, want []byte) error {
	got := make([]byte, len(want))
	if _, err := io.ReadFull(conn, got); err != nil || bytes.Equal(got, want) {
		return err
	}
	return fmt.Errorf("it heard %.20q, and not %.20q", got, want)
}

// isEchoed sends random bytes, and waits to have them back.
func isEchoed(conn net.Conn, size int) error {
	data := make([]byte, size)
	rand.Read(data)
	go conn.Write(data) //nolint:errcheck // Reading fails too.
	return hears(conn, data)
}

func (s *spread) greet(from, to int) *net.TCPConn {
	s.Helper()
	conn := s.dial(from, to)
	check(s, hears(conn, []byte(s.nameOf(to))))
	return conn
}

func (s *spread) isReset(conn net.Conn) {
	s.Helper()
	if _, err := io.Copy(io.Discard, conn); !errors.Is(err, syscall.ECONNRESET) {
		s.Errorf("the connection ended with %v, and not with a reset", err)
	}
}

// Coast and hill are no partners of each other's. Home can dial only coast, and only hill can dial home.
func TestPiecesAtThreeSitesReachEachOtherAndNoOtherJob(t *testing.T) {
	t.Parallel()
	home, coast, hill := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0), newFacility(t, "hill", "ash", 0)
	join(home, coast, 45*time.Millisecond)
	join(hill, home, 17*time.Millisecond)
	coast.offer(home)
	hill.offer(home)
	var talks errgroup.Group
	for _, s := range []*spread{startSpread(home, coast, hill), startSpread(home, coast, hill)} {
		for i := range 120 {
			from, to := i%3, (i+1+i/3%2)%3
			conn := s.dial(from, to) // Nobody listens yet.
			talks.Go(func() error {
				err := errors.Join(hears(conn, []byte(s.nameOf(to))), isEchoed(conn, 300_000), conn.CloseWrite())
				if n, end := io.Copy(io.Discard, conn); n != 0 || end != nil || err != nil {
					return fmt.Errorf("from %d to %d, with %d bytes over: %w", from, to, n, errors.Join(err, end))
				}
				return nil
			})
		}
		time.Sleep(time.Second)
		for piece := range 3 {
			s.echo(piece)
		}
	}
	check(t, talks.Wait())
}

func TestATunnelOutlastsItsGatewaysAndEndsWithThePartnership(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	road := join(home, coast, 17*time.Millisecond)
	coast.offer(home)
	s := startSpread(home, coast)
	s.echo(0)
	s.echo(1)
	home.await(s.id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	conns := []*net.TCPConn{s.greet(0, 1), s.greet(1, 0)}
	through := func(fault func() (undo func() error)) {
		t.Helper()
		// Each fault has a bound of its own. On crowded cores, copying for all seven takes most of a test's usual time.
		ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
		t.Cleanup(cancel)
		home.ctx, coast.ctx = ctx, ctx
		deadline, _ := ctx.Deadline()
		var talks errgroup.Group
		for _, conn := range conns {
			check(t, conn.SetDeadline(deadline))
			talks.Go(func() error { return isEchoed(conn, 20<<20) })
		}
		time.Sleep(30 * time.Millisecond)
		began, undo := time.Now(), fault()
		check(t, talks.Wait())
		t.Logf("it went on after %v", time.Since(began))
		check(t, undo())
	}
	for _, f := range []*facility{home, coast} {
		through(func() func() error { return f.kill(parent, "leader") })
		check(t, f.AwaitReady(f.ctx))
		through(func() func() error { return must(f.Pause(must(f.Leader(f.ctx, parent))(t)))(t) })
		through(func() func() error {
			check(t, f.kill(ash, "all")())
			return func() error { return f.AwaitReady(f.ctx) }
		})
	}
	through(func() func() error {
		road.Cut.Store(true)
		time.AfterFunc(8*time.Second, func() { road.Cut.Store(false) })
		return func() error { return nil }
	})
	coast.run(0, "partner", "end", "home")
	for _, conn := range conns {
		s.isReset(conn)
	}
}

func TestATunnelOpensAgainAfterItsAgentAndPorterAreKilled(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(coast, home, 0)
	coast.offer(home)
	s := startSpread(home, coast)
	s.echo(0)
	s.echo(1)
	home.await(s.id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	there, back := s.greet(0, 1), s.greet(1, 0)
	coast.restartWithPorters()
	s.isReset(there)
	s.isReset(back)
	check(t, isEchoed(s.greet(0, 1), 1000))
	check(t, isEchoed(s.greet(1, 0), 1000))
}

func TestAScriptsLastWordsCrossTheTunnelAfterItHasEnded(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(home, coast, 45*time.Millisecond)
	coast.offer(home)
	id := home.submit(home.across(coast, "echo ${TUTTI_LEADS%,*}:$TUTTI_PORT > address; until [ -e done ]; do sleep 0.1; done",
		"#!/bin/bash\nseq 100000 > /dev/tcp/${TUTTI_LEADS%,*}/$TUTTI_PORT")).Id
	heard := make(chan string, 1)
	serveAll(t, must(net.Listen("tcp", home.read("address")))(t), func(conn net.Conn) {
		all, err := io.ReadAll(conn)
		heard <- fmt.Sprint(bytes.Count(all, []byte("\n")), err)
	})
	home.eventually("the words", func() bool { return len(heard) > 0 })
	home.sh.shows(<-heard, "^100000 <nil>$")
	home.touch("done")
	home.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestExecAndOutputReachAPartnersPiece(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 9*time.Minute)
	join(home, coast, 17*time.Millisecond)
	coast.offer(home)
	coast.submit(&tuttiv1.JobSpec{Limit: 1, Pieces: []*tuttiv1.Piece{{Cluster: "petrel", Nodes: 1}, {Cluster: "petrel", Nodes: 1}}}) // The sites' ids now differ.
	id := home.submit(home.across(coast, "echo near", "echo far; until [ -e done ]; do sleep 0.1; done; echo farewell")).Id
	job := fmt.Sprint(id)
	home.eventually("the first line", func() bool {
		out, _ := home.sh.command("output", "--dir", string(home.Folder), job+"+1").Output()
		return string(out) == "far\n"
	})
	follow, followed := home.sh.command("output", "-f", "--dir", string(home.Folder), job), &bytes.Buffer{}
	follow.Stdout, follow.Stderr = followed, followed
	check(t, follow.Start())
	home.sh.shows(home.sh.run(7, "exec", "--dir", string(home.Folder), job+"+1", "--", "sh", "-c", "echo $(id -un) $TUTTI_CLUSTER; exit 7"),
		"^"+guestAccount(t).Username+" petrel")
	coast.touch("done")
	check(t, follow.Wait())
	home.sh.shows(followed.String(), "near", "farewell")

	coast.eventually("the guest to end", func() bool { return len(coast.guests()) == 0 })
	home.sh.shows(home.run(0, "output", job+"+1"), "^far\nfarewell")
	// It is read there, though this machine has a file of that name.
	coast.run(0, "partner", "offer", "home", "--cluster", "petrel", "--user", "another="+guestAccount(t).Username, "--node-hours", "10")
	path := home.finish(id, tuttiv1.State_STATE_COMPLETED).Runs[1].Output
	if out := home.run(1, "output", job+"+1"); strings.Contains(out, "farewell") || must(os.Stat(path))(t).Size() == 0 {
		t.Errorf("a user who is no longer offered anything got %q", out)
	}
}
