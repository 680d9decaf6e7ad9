package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"

	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
)

// CheckMoving refuses to move replicas that are running, unless their groups can go on meanwhile. The caller has the old addresses.
func (c Caller) CheckMoving(ctx context.Context, moved []core.Addr) error {
	running := passing(moved, c.Probe(ctx, moved))
	for i, replica := range running {
		name := c.Schedulers[replica.Group].Name
		if i > 0 && running[i-1].Group == replica.Group {
			return fmt.Errorf("nothing was changed, because replicas %d and %d of %s would both move: move one replica of a scheduler at a time",
				running[i-1].Replica, replica.Replica, name)
		}
		all := slices.DeleteFunc(c.Replicas(), func(a core.Addr) bool { return a.Group != replica.Group })
		if len(all) == 1 {
			return fmt.Errorf("nothing was changed, because %s would have no replica while its only one moves: give it three first, or stop the site", name)
		}
		staying := slices.DeleteFunc(slices.Clone(all), func(a core.Addr) bool { return slices.Contains(moved, a) })
		errs := c.Each(ctx, staying, endpoint.ReadyPath, nil, func([]byte) error { return nil })
		if ready := len(passing(staying, errs)); ready <= len(all)/2 {
			refusal := fmt.Errorf("nothing was changed, because %s would lose its majority while replica %d moves: "+
				"only %d of its %d replicas are ready and stay", name, replica.Replica, ready, len(all))
			if cause := cmp.Or(errs...); cause != nil {
				refusal = fmt.Errorf("%w\n%w", refusal, cause)
			}
			return refusal
		}
	}
	return nil
}

func passing(replicas []core.Addr, errs []error) (passed []core.Addr) {
	for i, replica := range replicas {
		if errs[i] == nil {
			passed = append(passed, replica)
		}
	}
	return passed
}

// ListedByAll returns how many of a group's replicas are in the site files of them all. It fails if any does not answer.
func (c Caller) ListedByAll(ctx context.Context, replicas []core.Addr) (int, error) {
	var mu sync.Mutex
	group, fewest := replicas[0].Group, len(replicas)
	errs := c.Each(ctx, replicas, endpoint.DirectoryPath, nil, func(answer []byte) error {
		var listed pki.Directory
		if err := json.Unmarshal(answer, &listed); err != nil || group >= len(listed.Schedulers) {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		fewest = min(fewest, len(listed.Schedulers[group].Addresses))
		return nil
	})
	return fewest, cmp.Or(errs...)
}
