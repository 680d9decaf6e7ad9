package step

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A lostError is a node that is out of reach, or on which the job is being stopped.
type lostError struct {
	error
	// way leads to the node, if that is known. Waited says that the job has had its time to be stopped.
	way    []*wire.Endpoint
	waited bool
}

// errPartEnded is no loss: the job goes on without a het group that is cancelled, or whose limit is shorter than its script's.
var errPartEnded = errors.New("its het group has reached its time limit, or has been cancelled")

// awaitCancel asks the script's watchdog whether a het group has been cancelled. Its tasks may have gone
// a moment before word of that comes.
func awaitCancel(piece int) bool {
	for began := time.Now(); time.Since(began) < 4*notice; time.Sleep(redial) {
		conn, err := DialAllocator(os.Getenv(MarkName))
		if err != nil {
			return false
		}
		layout := &wire.Layout{}
		_ = NewLink(conn, conn).Receive(layout) // A job that is ending says nothing.
		if conn.Close(); slices.Contains(layout.Cancelled, int32(piece)) {
			return true
		}
	}
	return false
}

// endOf returns from when a piece may have reached a limit that ends nothing else.
func (j *Job) endOf(piece int) core.Time {
	order := j.own.layout.Order
	if limits := order.Task.Limits; piece < len(limits) && limits[piece] < order.Task.Limit {
		// The pieces' clocks agree on the start only so well.
		return core.Time(order.Window.Opens).Add(time.Duration(limits[piece]) - core.StartWindow)
	}
	return core.Never
}

// explain says more of an error on the way to a node of the group.
func (g *Group) explain(err error, way []*wire.Endpoint) error {
	lost, isLost := errors.AsType[lostError](err)
	switch {
	case !isLost:
		return err
	case g.endpoint != nil && (Now() >= g.end || g.cancelled()):
		return errPartEnded
	}
	return lostError{err, way, lost.waited}
}

// patience returns for how long a node of the group that refuses calls is tried again. A firewall
// may be speaking for it, or its piece may be starting, or replacing it.
func (g *Group) patience() time.Duration {
	if g.endpoint == nil || g.end == core.Never {
		return Patience
	}
	return min(Patience, max(g.end, g.start.Add(2*core.StartWindow)).Sub(Now()))
}

// linger follows the loss of a node. One that has failed, or has reached the job's
// limit or lease, is about to end the whole job. Were we to exit first, the script
// would be blamed for that, or carry on without the tasks' work. But if the node turns
// out to be sound, only the connection was lost, and nobody will stop the job.
func (d *driver) linger(signals <-chan os.Signal) {
	ctx, cancel := context.WithTimeout(d.shrunk, Patience)
	defer cancel()
	if d.orphaned {
		// Whatever killed the supervisor may be about to kill its caller too, and that is the script's affair.
		defer time.AfterFunc(notice, func() { d.own.link.Send(&wire.Loss{}) }).Stop()
	} else {
		go func() {
			defer cancel()
			for _, lost := range d.lost {
				awaitSound(ctx, lost.way)
			}
		}()
	}
	for warn := time.After(core.StartWindow); d.caught == 0; {
		select {
		case caught := <-signals:
			d.catch(caught.(syscall.Signal))
		case <-warn:
			d.Warn(fmt.Sprintf("%v; waiting up to %v for the job to be stopped", d.lost[0], Patience))
		case <-ctx.Done():
			return
		}
	}
}

// awaitSound returns once a node would run a step again, or ctx ends.
func awaitSound(ctx context.Context, way []*wire.Endpoint) {
	sound := &wire.Errand{Body: &wire.Errand_Sound{Sound: true}}
	for ctx.Err() == nil {
		time.Sleep(2 * notice)
		if len(way) > 0 && callFor(ctx, nil, way, sound, func(*Link, *wire.Reception) error { return nil }) == nil {
			return
		}
	}
}
