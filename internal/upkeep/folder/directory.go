package folder

import (
	"cmp"
	"fmt"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
)

// newDirectory describes s, taking from spare the addresses that it leaves open.
func newDirectory(s *site.Site, spare []string) pki.Directory {
	d := pki.Directory{Site: s.Name}
	for group := range len(s.Clusters) + 1 {
		scheduler := pki.Scheduler{Name: s.GroupName(group), Group: group, Layout: layout(s, group), OverSSH: s.Group(group).OverSSH()}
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

func layout(s *site.Site, group int) string {
	if group == core.ParentGroup {
		return ""
	}
	return s.Group(group).Layout()
}

func mismatch(format string, args ...any) error {
	return fmt.Errorf("the site file does not match the site: %s. Policy, accounts and addresses may change, "+
		"and nodes, clusters and replicas may be added; a different site needs a new folder", fmt.Sprintf(format, args...))
}

// Reconcile brings the directory in a credential up to date with a numbered site. It
// refuses a site that is not the credential's, or grown from it.
func Reconcile(issued pki.Directory, s *site.Site) (pki.Directory, error) {
	d := pki.Directory{Site: s.Name, Restore: issued.Restore}
	if s.Name != issued.Site {
		return d, mismatch("its name was %q and is now %q", issued.Site, s.Name)
	}
	if was := len(issued.Schedulers) - 1; was > len(s.Clusters) {
		return d, mismatch("it had %d clusters and now has %d", was, len(s.Clusters))
	}
	for group := range len(s.Clusters) + 1 {
		replicas, cluster, placement := s.Replicas(group), s.Group(group), s.Placement(group)
		now := pki.Scheduler{Name: s.GroupName(group), Group: group, Addresses: make([]string, len(replicas)), Placement: placement.Number, Since: issued.Restore}
		if now.OverSSH = cluster.OverSSH(); cluster != nil {
			now.Layout, now.Edits = cluster.Layouts[len(cluster.Layouts)-1], uint32(len(cluster.Layouts)-1)
		}
		if group >= len(issued.Schedulers) && !cluster.Added {
			return d, fmt.Errorf("the site has no cluster %s: %s", now.Name, growHint)
		} else if group < len(issued.Schedulers) {
			switch was := issued.Schedulers[group]; {
			case was.Name != now.Name:
				return d, mismatch("cluster %d was %s and is now %s", group, was.Name, now.Name)
			case len(was.Addresses) > len(replicas) || len(was.Addresses) < len(replicas) && len(placement.Addresses) != len(replicas):
				return d, fmt.Errorf("%s had %d replicas and now has %d, which roster.toml does not record: %s", was.Name, len(was.Addresses), len(replicas), growHint)
			case cluster != nil && !cluster.Had(was.Layout, was.Edits):
				return d, fmt.Errorf("the nodes or agents of %s have changed, and roster.toml is missing or old: "+
					"put back the files as they were; %s", was.Name, growHint)
			}
			copy(now.Addresses, issued.Schedulers[group].Addresses)
			now.Since, now.Restore = issued.Schedulers[group].Since, issued.Schedulers[group].Restore
		}
		for i, r := range replicas {
			now.Addresses[i] = cmp.Or(r.Address, now.Addresses[i])
		}
		d.Schedulers = append(d.Schedulers, now)
	}
	return d, nil
}

// Readdress gives a process a new credential if the site file leaves out an address for which its own has
// another than the authority. That is so once the file has given a new one, and no longer does.
func (p Process) Readdress(s *site.Site, authority *pki.Authority) error {
	credential, err := pki.Load(p.Credential())
	if err != nil {
		return nil //nolint:nilerr // The process says what is wrong with it.
	}
	own, err := Reconcile(credential.Directory, s)
	if err != nil || slices.EqualFunc(own.Schedulers, authority.Schedulers, func(a, b pki.Scheduler) bool { return slices.Equal(a.Addresses, b.Addresses) }) {
		return nil //nolint:nilerr // As above.
	}
	if _, err := authority.Revoked.Merge(credential.Revoked.All()); err != nil {
		return err
	}
	return p.Issue(authority, credential.Addr)
}
