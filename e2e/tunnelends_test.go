package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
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
