package daemon

import (
	"io"
	"net/http"

	"connectrpc.com/connect/v2"

	"tutti/internal/contract/core"
	"tutti/internal/replication/replica"
	"tutti/internal/upkeep/backup"
)

// A life is a replica, and the world whose loop calls it.
type life struct {
	*world
	replica *replica.Replica
}

// serveBackup sends a leader's rows. Their end is sent only once the replica has
// confirmed that it still leads.
func (d *daemon) serveBackup(w http.ResponseWriter, _ *http.Request) error {
	l := d.life.Load()
	if l == nil {
		return connect.NewError(connect.CodeUnavailable, "it is starting")
	}
	// The reading may outlast this handler, and so must not have w.
	rows, into := io.Pipe()
	defer rows.Close()
	l.post(func() {
		l.replica.Export(func(archive core.Archive) error { return backup.Send(into, archive) }, func(err error) { into.CloseWithError(err) })
	})
	served := make(chan struct{})
	defer close(served)
	go func() {
		select {
		case <-l.over:
			into.CloseWithError(&core.NotLeaderError{})
		case <-served:
		}
	}()
	switch sent, err := io.Copy(w, rows); {
	case err == nil:
		return backup.End(w)
	case sent == 0:
		return connect.NewError(connect.CodeUnavailable, err.Error())
	}
	panic(http.ErrAbortHandler)
}
