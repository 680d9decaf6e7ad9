package trace

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/text/hostlist"
)

// Upkeep has the keys of a line that takes nodes out of service, or puts them back.
// One of the three is set, to a host list within one cluster.
type Upkeep struct {
	Drain  string `json:"drain,omitempty"`
	Resume string `json:"resume,omitempty"`
	// Maintenance books a window with the line's id, begin and for, or with Remove drops it.
	Maintenance string `json:"maintenance,omitempty"`
	Remove      bool   `json:"remove,omitempty"`
}

// Hosts returns the host list.
func (u *Upkeep) Hosts() string { return cmp.Or(u.Drain, u.Resume, u.Maintenance) }

// UpkeepRequest returns the DrainRequest or MaintainRequest for a line.
func (l *Line) UpkeepRequest(zero core.Time, key string) proto.Message {
	if l.Maintenance == "" {
		return &tuttiv1.DrainRequest{Nodes: l.Hosts(), Resume: l.Resume != "", Key: key}
	}
	window := &tuttiv1.Window{Name: l.ID, Nodes: l.Maintenance}
	if !l.Remove {
		window.From = zero.Seconds() + *l.Begin
		window.Until = window.From + l.For
	}
	return &tuttiv1.MaintainRequest{Window: window, Remove: l.Remove, Key: key}
}

// home returns the cluster that has all the nodes of a host list.
func home(s *site.Site, list string) (*site.Cluster, error) {
	names, err := hostlist.Expand(list)
	slices.Sort(names)
	names = slices.Compact(names)
	for _, cluster := range s.Clusters {
		found := 0
		for _, node := range cluster.Nodes {
			if _, listed := slices.BinarySearch(names, node.Name); listed {
				found++
			}
		}
		if found > 0 && found == len(names) {
			return cluster, nil
		}
	}
	return nil, cmp.Or(err, fmt.Errorf("no one cluster has the nodes %.80q", list))
}

func (c *checker) upkeep(l *Line) error {
	switch {
	case l.At < 0:
		return errors.New(`a drain or maintenance needs an "at" of 0 or more`)
	case l.Drain+l.Resume+l.Maintenance != l.Hosts():
		return errors.New("a line may have only one of the keys drain, resume and maintenance")
	case l.Maintenance != "" && (l.ID == "" || !l.Remove && (l.Begin == nil || l.For <= 0)):
		return errors.New(`maintenance needs an "id", and either "remove" or a "begin" and a "for" above 0`)
	}
	_, err := home(c.site, l.Hosts())
	return err
}
