package tunnel

import (
	"io"
	"testing"
	"time"

	"tutti/internal/contract/tether"
)

// The far porter is paused just after a first meeting. When it goes on it has forgotten that, and closes the tunnel.
func TestAStallInOpeningATunnelIsNotTakenForAPiecesAbsence(t *testing.T) {
	t.Parallel()
	p, reader := &pair{T: t, port: listen(t)}, listen(t)
	p.near, p.far = newEnds(t)
	p.far.own = reader.Addr().String()
	go func() {
		ways := p.far.boards(nil)
		if conn, err := tether.Lasting(p.far.life, ways, ways); err == nil {
			time.Sleep(absence + time.Second)
			conn.Close()
		}
		if conn, err := tether.Lasting(p.far.life, ways, ways); err == nil {
			_, _ = conn.Write([]byte{1}) // The session fails too.
			p.far.serve(0, p.far.newSession(conn, func() {}, false))
		}
	}()
	p.near.Lead(1, p.port, io.NopCloser(nil))
	p.send(3).Close()
	p.end(false)
	if got, err := io.ReadAll(p.accept(reader)); len(got) != 3 || err != nil {
		t.Errorf("the reader had %d bytes, and %v", len(got), err)
	}
}
