package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
)

// A scheduler may have moved since the credential was issued, as when it is restored on new machines. The others know where it is.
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

func (s *scheduler) moveTo(listed pki.Scheduler) {
	s.at.Store(&whereabouts{listed.Placement, listed.Addresses, make([]atomic.Pointer[api], len(listed.Addresses))})
}

// isListedAs reports whether an entry of a directory is for this scheduler. Calls know replicas by number, so it must have them all.
func (s *scheduler) isListedAs(listed pki.Scheduler) bool {
	return listed.Name == s.name && listed.Since == s.since && len(s.addresses()) <= len(listed.Addresses) && len(listed.Addresses) <= core.MaxReplicas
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
	listed, err := other.fetchDirectory(ctx, address)
	if err != nil || s.group >= len(listed.Schedulers) {
		return
	}
	there := listed.Schedulers[s.group]
	if !s.isListedAs(there) {
		return
	}
	var trying sync.WaitGroup
	for _, address := range there.Addresses {
		if !slices.Contains(s.addresses(), address) {
			trying.Go(func() {
				if _, err := s.fetchDirectory(ctx, address); err == nil {
					s.directory.mu.Lock()
					defer s.directory.mu.Unlock()
					if s.isListedAs(there) {
						s.moveTo(there)
					}
				}
			})
		}
	}
	trying.Wait()
}
