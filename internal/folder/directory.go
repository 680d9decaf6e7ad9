package folder

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"tutti/internal/core"
	"tutti/internal/pki"
	"tutti/internal/site"
)

// newDirectory describes s, taking from spare the addresses that it leaves open.
func newDirectory(s *site.Site, spare []string) pki.Directory {
	d := pki.Directory{Site: s.Name}
	for group := range len(s.Clusters) + 1 {
		scheduler := pki.Scheduler{Name: s.GroupName(group), Group: group, Layout: layout(s, group)}
		for _, r := range s.Replicas(group) {
			if r.Address == "" {
				r.Address, spare = spare[0], spare[1:]
			}
			scheduler.Addresses = append(scheduler.Addresses, r.Address)
		}
		d.Schedulers = append(d.Schedulers, scheduler)
	}
	return d
}

// layout digests what a cluster's stored rows refer to by position.
func layout(s *site.Site, group int) string {
	if group == core.ParentGroup {
		return ""
	}
	hash := sha256.New()
	cluster := s.Group(group)
	for _, c := range cluster.Classes {
		fmt.Fprintln(hash, c.CPUs, c.Memory, c.GPUs, c.GPUType, c.Storage, c.Features)
	}
	for _, n := range cluster.Nodes {
		fmt.Fprintln(hash, n.Name, n.Class, n.Agent)
	}
	return fmt.Sprintf("%x", hash.Sum(nil)[:8])
}

// Reconcile returns the directory that a site was created with, updated with the
// addresses in its present site file. It refuses a site file under which stored
// jobs would mean something else.
func Reconcile(created pki.Directory, s *site.Site) (pki.Directory, error) {
	refuse := func(format string, args ...any) (pki.Directory, error) {
		return pki.Directory{}, fmt.Errorf("the site file does not match the site that was created: %s. "+
			"Only policy, accounts and addresses may change; a different site needs a new folder",
			fmt.Sprintf(format, args...))
	}
	if s.Name != created.Site {
		return refuse("its name was %q and is now %q", created.Site, s.Name)
	}
	if was := len(created.Schedulers) - 1; was != len(s.Clusters) {
		return refuse("it had %d clusters and now has %d", was, len(s.Clusters))
	}
	d := pki.Directory{Site: s.Name}
	for group, scheduler := range created.Schedulers {
		replicas := s.Replicas(group)
		switch {
		case scheduler.Name != s.GroupName(group):
			return refuse("cluster %d was %s and is now %s", group, scheduler.Name, s.GroupName(group))
		case len(scheduler.Addresses) != len(replicas):
			return refuse("%s had %d replicas and now has %d", scheduler.Name, len(scheduler.Addresses), len(replicas))
		case scheduler.Layout != layout(s, group):
			return refuse("the nodes or agents of %s have changed", scheduler.Name)
		}
		scheduler.Addresses = slices.Clone(scheduler.Addresses)
		for i, r := range replicas {
			scheduler.Addresses[i] = cmp.Or(r.Address, scheduler.Addresses[i])
		}
		d.Schedulers = append(d.Schedulers, scheduler)
	}
	return d, nil
}
