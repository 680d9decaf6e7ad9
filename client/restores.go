package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
)

// A restore from an older backup can drop clusters that a credential names. A replica that merely lists
// fewer proves nothing, since its site file may be old. But one from a later restore than the
// credential's knows all that a credential from just after that restore would.

// suspectAfter is how long a cluster is silent before the parent is asked whether the site still has it.
const suspectAfter = time.Second

var errDropped = errors.New("a restore has dropped it from the site")

// restores is what a client knows of them.
type restores struct {
	// restore is that of the directory that the client goes by.
	restore atomic.Uint64
	// asking is set while the parent is asked on behalf of a silent cluster.
	asking atomic.Bool
}

// survivors splits the known schedulers at the first that a restored site does not list.
func survivors(known []*scheduler, listed []pki.Scheduler) (kept, dropped []*scheduler) {
	first := slices.IndexFunc(known, func(s *scheduler) bool {
		return s.group != core.ParentGroup && (s.group >= len(listed) || listed[s.group].Name != s.name || listed[s.group].Since != s.since)
	})
	if first < 0 {
		return known, nil
	}
	return slices.Clip(known[:first]), known[first:]
}

// hearOfChange leaves it to the next answer to try again, if it fails.
func (d *directory) hearOfChange(ctx context.Context, from *scheduler, replica int) {
	ctx, cancel := context.WithTimeout(ctx, revokedPatience)
	defer cancel()
	if listed, err := from.fetchDirectory(ctx, from.addresses()[replica]); err == nil {
		restored := listed.Restore > d.restore.Load()
		if d.adopt(listed); d.follow(listed.Schedulers, restored) {
			d.saveAddresses()
		}
	}
}

// suspect asks the parent for a word, whose header would tell of a restore, if a call to a cluster
// lasts. The function that it returns ends that.
func (s *scheduler) suspect(ctx context.Context) (end func()) {
	if s.group == core.ParentGroup {
		return func() {}
	}
	d, done := s.directory, make(chan struct{})
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(suspectAfter, func() {
		defer close(done)
		if d.asking.CompareAndSwap(false, true) {
			_, _ = call(ctx, d.schedulers()[core.ParentGroup], reads, api.Status, &tuttiv1.StatusRequest{})
			d.asking.Store(false)
		}
	})
	return func() {
		if cancel(); !timer.Stop() {
			<-done
		}
	}
}

// disown takes no answer from a dropped cluster's addresses, which another may have by now, unless it tells of a change.
func (s *scheduler) disown(v verdict, e effect) verdict {
	if v.answered && s.dropped.Load() && (e == reads || v.err != nil) {
		v.answered, v.harmless = false, true
	}
	return v
}

// handOver ends a call to a dropped cluster, or passes it to one that has been added under that name.
func (s *scheduler) handOver(ctx context.Context, e effect, send func(context.Context, api) error, doubt func(), uncertain bool) error {
	if next := s.directory.first(func(other *scheduler) bool { return other.name == s.name }); next != nil && !uncertain {
		return next.repeatNoting(ctx, e, send, doubt)
	}
	return s.lastWord(connect.Errorf(connect.CodeInvalidArgument, "a restore has dropped %s from the site", s.name), uncertain)
}
