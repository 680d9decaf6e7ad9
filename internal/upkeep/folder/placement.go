package folder

import (
	"errors"
	"os"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/replication/replica"
)

// place gives every replica of a revised site an address, and notes those that are new or have moved.
func (r *Revision) place() error {
	authority, err := pki.LoadAuthority(r.folder.authority())
	if err != nil {
		return errors.Join(r.folder.noAuthority(), err)
	}
	s := r.site
	r.Was = authority.Directory
	// The authority is saved last, so after a try that was cut short it may lack some of the roster's clusters.
	old := r.Was.Schedulers[:min(len(r.Was.Schedulers), len(r.Before.Clusters)+1)]
	var changed []int
	for group, was := range old {
		replicas := s.Replicas(group)
		if was.Name != s.GroupName(group) || slices.EqualFunc(replicas, was.Addresses, func(r site.Replica, was string) bool { return r.Address == "" || r.Address == was }) {
			continue
		}
		if err := s.KeepAddresses(group, was.Addresses); err != nil {
			return mismatch("%v", err)
		}
		changed = append(changed, group)
		for i, addr := range Replicas(s, group) {
			if i >= len(was.Addresses) {
				r.Added = append(r.Added, addr)
			} else if replicas[i].Address != was.Addresses[i] {
				r.Moved = append(r.Moved, addr)
			}
		}
	}
	groups := slices.Clone(changed)
	for _, c := range s.Clusters[len(r.Before.Clusters):] {
		groups, r.Added = append(groups, c.Group), slices.Concat(r.Added, Replicas(s, c.Group), Agents(s, c.Group))
	}
	if err := r.chooseAddresses(groups); err != nil {
		return err
	}
	for _, group := range changed {
		s.Place(group)
	}
	return nil
}

// chooseAddresses gives a loopback address to each replica of some groups that has none.
func (r *Revision) chooseAddresses(groups []int) (err error) {
	var open []*site.Replica
	for _, group := range groups {
		for i, replica := range r.site.Replicas(group) {
			if replica.Address == "" {
				open = append(open, &r.site.Replicas(group)[i])
			}
		}
	}
	var spare []string
	if spare, r.ports, err = reserve(len(open)); err != nil {
		return err
	}
	for i, replica := range open {
		replica.Address = spare[i]
	}
	return nil
}

// seed gives the replicas of a new cluster their first state. One that joins a group starts empty, and the others fill it.
func (r *Revision) seed(config replica.Config) error {
	if config.Addr.Group <= len(r.Before.Clusters) {
		return nil
	}
	return initOnce(config)
}

// reissue gives a replica that has moved a credential for its new address. Its first use shuts out the old one.
func (r *Revision) reissue(addr core.Addr) error {
	p := r.folder.Process(r.site, addr)
	credential, err := r.Authority.IssueReplacement(addr)
	if err = errors.Join(err, os.MkdirAll(string(p), 0o700)); err != nil {
		return err
	}
	return WritePrivate(p.Credential(), credential)
}
