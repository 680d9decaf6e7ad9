package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
)

// parentsLead is how long the parent alone is asked which clusters there are. It is
// the first to know of a new one, but a cluster can answer while it is down.
const parentsLead = 500 * time.Millisecond

// A directory is the schedulers that a client knows: its credential's, and those that
// the site has gained since. Every answer says how many there are.
type directory struct {
	credential *pki.Credential
	revoked    *revokedReplicas
	// known is indexed by group, so the parent comes first. It is replaced, under mu,
	// only by a longer one, unless a restore has dropped clusters.
	known atomic.Pointer[[]*scheduler]
	mu    sync.Mutex
	restores
	// addressPath is that of the addressFile, if there is to be one.
	addressPath string
	// news is the latest replica to have told of more clusters than were known.
	news atomic.Pointer[news]
}

type news struct {
	clusters int
	restore  uint64
	from     *scheduler
	replica  int
}

func (d *directory) schedulers() []*scheduler { return *d.known.Load() }

// adopt adds the clusters that a directory has and the client lacks. One from a later restore also takes some away.
func (d *directory) adopt(directory pki.Directory) {
	listed := directory.Schedulers
	d.mu.Lock()
	defer d.mu.Unlock()
	var known []*scheduler
	if old := d.known.Load(); old != nil {
		known = slices.Clip(*old)
	}
	var dropped []*scheduler
	if directory.Restore > d.restore.Load() {
		known, dropped = survivors(known, listed)
	}
	for group := len(known); group < len(listed); group++ {
		known = append(known, newScheduler(listed[group], d.credential.ClientTLS(group), d))
	}
	d.known.Store(&known)
	d.restore.Store(max(d.restore.Load(), directory.Restore))
	for _, s := range dropped {
		s.dropped.Store(true)
		s.close()
	}
}

// hear notes the header of an answer.
func (d *directory) hear(ctx context.Context, from *scheduler, replica int, header *connect.Header) {
	d.revoked.hear(from, replica, header.Get(endpoint.RevokedHeader))
	restore, _ := strconv.ParseUint(header.Get(endpoint.RestoreHeader), 10, 64)
	placement, _ := strconv.ParseUint(header.Get(endpoint.PlacementHeader), 10, 32)
	if restore > d.restore.Load() || uint32(placement) > from.at.Load().placement {
		d.hearOfChange(ctx, from, replica)
	}
	if clusters, _ := strconv.Atoi(header.Get(endpoint.ClustersHeader)); clusters >= len(d.schedulers()) || restore > d.restore.Load() {
		d.news.Store(&news{clusters, restore, from, replica})
	}
}

// catchUp fetches the clusters that answers have told of, if there are any.
func (d *directory) catchUp(ctx context.Context) error {
	n := d.news.Load()
	if n == nil || n.clusters < len(d.schedulers()) || n.from.dropped.Load() {
		return nil
	}
	return n.from.repeatFrom(ctx, n.replica, func(ctx context.Context, address string) error {
		listed, err := n.from.fetchDirectory(ctx, address)
		switch {
		case err != nil:
			return err
		case len(listed.Schedulers) > n.clusters:
			d.adopt(listed)
		case listed.Restore <= n.restore:
			return fmt.Errorf("%s did not list them", address)
		default:
			d.news.CompareAndSwap(n, nil)
		}
		return nil
	})
}

func (s *scheduler) fetchDirectory(ctx context.Context, address string) (listed pki.Directory, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+endpoint.DirectoryPath, nil)
	if err != nil {
		return listed, err
	}
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return listed, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&listed); err != nil || len(listed.Schedulers) == 0 {
		return listed, errors.Join(fmt.Errorf("%s did not list them", address), err)
	}
	return listed, nil
}

// repeatFrom tries each replica in turn, from the first, until one does or ctx ends.
func (s *scheduler) repeatFrom(ctx context.Context, first int, fetch func(ctx context.Context, address string) error) error {
	for replica := first; ; replica = (replica + 1) % len(s.addresses()) {
		try, cancel := context.WithTimeout(ctx, deadAfter)
		err := fetch(try, s.addresses()[replica])
		cancel()
		if err == nil {
			return nil
		}
		sleep(ctx, probeGap)
		if ctx.Err() != nil {
			return &Error{
				Kind: ErrUnavailable, Code: connect.CodeUnavailable, Scheduler: s.name, cause: ctx.Err(),
				Message: "the site has clusters that are newer than the credential: " + err.Error(),
			}
		}
	}
}

// refresh asks the site whether it has gained clusters.
func (d *directory) refresh(ctx context.Context) error {
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	known := d.schedulers()
	answers := make(chan error, len(known))
	for group, s := range known {
		go func() {
			if group != core.ParentGroup {
				sleep(asking, parentsLead)
			}
			_, err := call(asking, s, reads, api.Status, &tuttiv1.StatusRequest{})
			answers <- err
		}()
	}
	if err := <-answers; errors.Is(err, ErrUnavailable) {
		return err
	}
	return d.catchUp(ctx)
}

// reach learns of the schedulers that own some jobs, if the site has them.
func (d *directory) reach(ctx context.Context, ids ...uint64) error {
	if slices.ContainsFunc(ids, func(id uint64) bool { return core.GroupOf(id) >= len(d.schedulers()) }) {
		return d.refresh(ctx)
	}
	return nil
}

// first returns the first known scheduler that is wanted, or nil.
func (d *directory) first(wanted func(*scheduler) bool) *scheduler {
	if group := slices.IndexFunc(d.schedulers(), wanted); group >= 0 {
		return d.schedulers()[group]
	}
	return nil
}

// visit gives ask all the schedulers, and then any that their answers have told of. It returns
// errDropped if one that it gave has turned out to be no longer the site's.
func (d *directory) visit(ctx context.Context, ask func([]*scheduler) error) error {
	var asked []*scheduler
	for known := d.schedulers(); len(asked) < len(known); {
		err := ask(known[len(asked):])
		if err == nil {
			err = d.catchUp(ctx)
		}
		if asked, known = known, d.schedulers(); len(known) < len(asked) || !slices.Equal(asked, known[:len(asked)]) {
			return errDropped
		}
		if err != nil {
			return err
		}
	}
	return nil
}
