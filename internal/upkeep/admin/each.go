package admin

import (
	"context"
	"encoding/json"
	"io"
	"sync"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
)

// patience is how long each replica has to answer a brief request.
const patience = 10 * time.Second

// Replicas lists every replica of the site.
func (c Caller) Replicas() (all []core.Addr) {
	for group, scheduler := range c.Schedulers {
		for i := range scheduler.Addresses {
			all = append(all, core.Addr{Peer: core.Peer{Group: group}, Replica: i + 1})
		}
	}
	return all
}

// Each makes one brief request of some replicas at once, and returns their errors
// in the same order. It gives take each answer, on any goroutine.
func (c Caller) Each(ctx context.Context, replicas []core.Addr, path string, body []byte, take func([]byte) error) []error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	errs := make([]error, len(replicas))
	var all sync.WaitGroup
	for i, replica := range replicas {
		all.Go(func() {
			answer, err := c.Do(ctx, replica, path, body)
			errs[i] = err
			if err != nil {
				return
			}
			defer answer.Close()
			text, err := io.ReadAll(answer)
			if err == nil {
				err = take(text)
			}
			errs[i] = c.blame(replica, err)
		})
	}
	all.Wait()
	return errs
}

// Probe returns, for each of some replicas, why it does not answer, or nil.
func (c Caller) Probe(ctx context.Context, replicas []core.Addr) []error {
	return c.Each(ctx, replicas, endpoint.DirectoryPath, nil, func([]byte) error { return nil })
}

// Exchange is Each for giving replicas a list, and adding what they know to it.
func (c Caller) Exchange(ctx context.Context, list *pki.Revocations, replicas []core.Addr) []error {
	return c.Each(ctx, replicas, endpoint.RevocationsPath, list.Encode(), mergeInto(list))
}

// Learn adds the revocations that a replica knows of to the caller's.
func (c Caller) Learn(ctx context.Context, replica core.Addr) error {
	return c.Each(ctx, []core.Addr{replica}, endpoint.RevocationsPath+"?"+endpoint.OnlyTell, []byte("{}"), mergeInto(c.Revoked))[0]
}

func mergeInto(list *pki.Revocations) func([]byte) error {
	return func(answer []byte) error {
		_, err := list.MergeEncoded(answer)
		return err
	}
}

// LastRestore returns the highest mark of a restore that any of some replicas tells of.
func (c Caller) LastRestore(ctx context.Context, replicas []core.Addr) (mark uint64) {
	var mu sync.Mutex
	c.Each(ctx, replicas, endpoint.DirectoryPath, nil, func(answer []byte) error {
		var listed pki.Directory
		err := json.Unmarshal(answer, &listed)
		mu.Lock()
		defer mu.Unlock()
		mark = max(mark, listed.Restore)
		return err
	})
	return mark
}
