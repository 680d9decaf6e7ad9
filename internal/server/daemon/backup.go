package daemon

import (
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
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
func (d *daemon) serveBackup(w http.ResponseWriter, r *http.Request) error {
	l := d.life.Load()
	if l == nil {
		return connect.NewError(connect.CodeUnavailable, "it is starting")
	}
	hush, _ := time.ParseDuration(r.URL.Query().Get(endpoint.HushParameter)) // Without one, there is none.
	// The reading may outlast this handler, and so must not have w.
	rows, into := io.Pipe()
	defer rows.Close()
	l.post(func() {
		send := func(archive core.Archive) error { return backup.Send(into, archive) }
		l.replica.Export(min(hush, backup.MostHush), send, func(err error) { into.CloseWithError(err) })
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

func (d *daemon) serveSiteFile(w http.ResponseWriter, _ *http.Request) error {
	_, err := w.Write(d.SiteText)
	return err
}

func (d *daemon) serveSiteTime(w http.ResponseWriter, _ *http.Request) error {
	l, now := d.life.Load(), make(chan core.Time, 1)
	if l == nil {
		return connect.NewError(connect.CodeUnavailable, "it is starting")
	}
	l.post(func() { now <- l.replica.SiteTime() })
	select {
	case <-l.over:
		return connect.NewError(connect.CodeUnavailable, "it is stopping")
	case t := <-now:
		_, err := fmt.Fprintln(w, int64(t))
		return err
	}
}
