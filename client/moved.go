package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
)

// A scheduler may have moved since the credential was issued, as when it is restored on new machines. The others know where it is.
// A restore can also take it back to the addresses that the client first had.
// Any of them may have an old site file, so the client goes only where a replica of that scheduler has answered.

// mostAsked is how many other schedulers are asked in one search.
const mostAsked = 8

// whereabouts are a scheduler's addresses, and the stubs that have been built for them.
type whereabouts struct {
	// placement rises whenever it gains or moves replicas.
	placement uint32
	addresses []string
	stubs     []atomic.Pointer[api]
}

// moveTo keeps any addresses beyond those that are listed, as after a restore, since calls know replicas by number.
func (s *scheduler) moveTo(listed pki.Scheduler) {
	addresses := listed.Addresses
	if was := s.at.Load(); was != nil && len(was.addresses) > len(addresses) {
		addresses = slices.Concat(addresses, was.addresses[len(addresses):])
	}
	s.at.Store(&whereabouts{listed.Placement, addresses, make([]atomic.Pointer[api], len(addresses))})
}

// isListedAs reports whether an entry of a directory is for this scheduler.
func (s *scheduler) isListedAs(listed pki.Scheduler) bool {
	return listed.Name == s.name && listed.Since == s.since && len(listed.Addresses) <= core.MaxReplicas
}

// askForChanges makes a call in the background, for a stream that has lost its replica. The client follows any move that this shows.
func (s *scheduler) askForChanges() {
	if !s.askingForChanges.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer s.askingForChanges.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), 2*deadAfter)
		defer cancel()
		_, _ = call(ctx, s, reads, api.Status, &tuttiv1.StatusRequest{}) // The stream's next try asks again.
		sleep(ctx, suspectAfter)
	}()
}

func (s *scheduler) addresses() []string { return s.at.Load().addresses }

// seekIfMoved follows a try of a call of some age, and searches in the background if the scheduler seems to be gone.
func (s *scheduler) seekIfMoved(ctx context.Context, replica int, age time.Duration) {
	if age < suspectAfter || !s.detour.missed(replica) || !s.seeking.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer s.seeking.Store(false)
		ctx, cancel := context.WithTimeout(ctx, deadAfter)
		defer cancel()
		if s.answersWhereItWas(ctx) {
			sleep(ctx, suspectAfter)
			return
		}
		others := slices.DeleteFunc(slices.Clone(s.directory.schedulers()), func(other *scheduler) bool { return other == s })
		var asking sync.WaitGroup
		asking.Go(func() { s.moveIfThere(ctx, s.first) })
		for _, other := range others[:min(len(others), mostAsked)] {
			for _, address := range other.addresses() {
				asking.Go(func() { s.askWhere(ctx, other, address) })
			}
		}
		asking.Wait()
		<-ctx.Done() // An outage is not met with a flood.
	}()
}

// answersWhereItWas reports whether any replica does. Others may know them by addresses that suit this client less.
func (s *scheduler) answersWhereItWas(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, suspectAfter)
	defer cancel()
	var answered atomic.Bool
	var asking sync.WaitGroup
	for _, address := range s.addresses() {
		asking.Go(func() {
			if _, err := s.fetchDirectory(ctx, address); err == nil {
				answered.Store(true)
			}
		})
	}
	asking.Wait()
	return answered.Load()
}

// askWhere moves the scheduler to where a replica of another lists it, if it answers there.
func (s *scheduler) askWhere(ctx context.Context, other *scheduler, address string) {
	if listed, err := other.fetchDirectory(ctx, address); err == nil && s.group < len(listed.Schedulers) && s.isListedAs(listed.Schedulers[s.group]) {
		s.moveIfThere(ctx, listed.Schedulers[s.group])
	}
}

func (s *scheduler) moveIfThere(ctx context.Context, there pki.Scheduler) {
	var trying sync.WaitGroup
	for _, address := range there.Addresses {
		if !slices.Contains(s.addresses(), address) {
			trying.Go(func() {
				if _, err := s.fetchDirectory(ctx, address); err == nil {
					s.directory.mu.Lock()
					s.moveTo(there)
					s.directory.mu.Unlock()
					s.directory.saveAddresses()
				}
			})
		}
	}
	trying.Wait()
}
