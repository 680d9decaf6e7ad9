package daemon

import (
	"context"
	"errors"
	"time"
)

// loneWait is how long a lone replica listens before it starts. Any others dial it, and speak, in about half of that.
const loneWait = time.Second

var errOutgrown = errors.New("its scheduler has gained replicas and gone on with them, so this folder is an old copy. " +
	"Give it the present site.toml and roster.toml, and start it again")

// listenForOthers has the process stop whenever it hears that its group has grown, and reports whether it may start.
func (d *daemon) listenForOthers(ctx context.Context) bool {
	go func() {
		select {
		case <-d.network.Outgrown():
			d.stop(errOutgrown)
		case <-ctx.Done():
		}
	}()
	select {
	case <-time.After(loneWait):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
