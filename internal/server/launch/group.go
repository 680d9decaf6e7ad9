package launch

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/replication/session"
	"tutti/internal/upkeep/admin"
	"tutti/internal/upkeep/folder"
)

// StopLostGroup stops those of a group's replicas that run in this folder. It refuses a group that has a leader, or a replica that answers from elsewhere.
func StopLostGroup(ctx context.Context, f folder.Folder, s *site.Site, group int, authority *pki.Authority) error {
	caller, err := admin.For(authority)
	if err != nil {
		return err
	}
	replicas := folder.Replicas(s, group)
	if slices.Contains(caller.Probe(ctx, replicas), nil) && serves(ctx, caller, group) {
		return fmt.Errorf("%s is running, and has a leader: stop its replicas first, or the whole site with `tutti down`", s.GroupName(group))
	}
	for _, addr := range replicas {
		_, stopErr := stopHolder(f.Process(s, addr))
		err = errors.Join(err, stopErr)
	}
	if i := slices.Index(caller.Probe(ctx, replicas), nil); i >= 0 && err == nil {
		return fmt.Errorf("%s is running, at %s: stop it first", folder.Name(s, replicas[i]), caller.Address(replicas[i]))
	}
	return err
}

// serves reports whether a group has a leader in the time that an election takes.
func serves(ctx context.Context, caller admin.Caller, group int) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*session.Timeout)
	defer cancel()
	p := newProbes(caller.Credential)
	defer p.close()
	_, err := p.await(ctx, group, func(*tuttiv1.StatusResponse) error { return nil })
	return err == nil
}
