package e2e

import (
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"tutti/internal/scripts/step"
)

var timeTunnel = flag.Duration("tunnel", 200*time.Millisecond, "how long TestTunnelAgainstDirectTLS sends on each path")

// A run with -v -tunnel 6s on an idle machine gives the manual's figures.
func TestTunnelAgainstDirectTLS(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{0, 17 * time.Millisecond, 45 * time.Millisecond} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
			join(home, coast, roundTrip)
			coast.offer(home)
			s, lock := startSpread(home, coast), must(step.Lock("key"))(t)
			s.serve(1, answerAndCount)
			listener := must(tls.Listen("tcp", "127.0.0.1:0", lock))(t)
			serveAll(t, listener, answerAndCount)
			direct := roadTo(t, roundTrip, listener.Addr().String()).Addresses[0]
			timePath(t, "direct", func() halfCloser { return must(tls.Dial("tcp", direct, lock))(t) })
			timePath(t, "tunnel", func() halfCloser { return s.dial(0, 1) })
		})
	}
}

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// answerAndCount repeats single bytes until a zero, and then says how many follow.
func answerAndCount(conn net.Conn) {
	for one := []byte{1}; one[0] != 0; {
		if _, err := conn.Read(one); err != nil {
			return
		}
		_, _ = conn.Write(one) // Reading fails too.
	}
	n, _ := io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{conn}, make([]byte, 256<<10))
	fmt.Fprintln(conn, n)
}

func timePath(t *testing.T, name string, dial func() halfCloser) {
	began := time.Now()
	conn := dial()
	defer conn.Close()
	trip := func(word byte) time.Duration {
		began := time.Now()
		must(conn.Write([]byte{word}))(t)
		check(t, hears(conn, []byte{word}))
		return time.Since(began)
	}
	trip(1)
	first, trips := time.Since(began), []time.Duration{trip(1)}
	for began = time.Now(); time.Since(began) < *timeTunnel/2; {
		trips = append(trips, trip(1))
	}
	trip(0)
	slices.Sort(trips)
	sent, counted, data := 0, 0, make([]byte, 256<<10)
	for began = time.Now(); time.Since(began) < *timeTunnel; {
		sent += must(conn.Write(data))(t)
	}
	check(t, conn.CloseWrite())
	if must(fmt.Fscanln(conn, &counted))(t); counted != sent {
		t.Errorf("%d bytes of %d arrived", counted, sent)
	}
	t.Logf("%s: first answer %v, median round trip %v, %.0f MB/s", name, first, trips[len(trips)/2], float64(sent)/1e6/time.Since(began).Seconds())
}
