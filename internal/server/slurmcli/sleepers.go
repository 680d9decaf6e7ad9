package slurmcli

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tutti/internal/text/hostlist"
)

// Before version 23, Slurm leaves a cloud node that is powered down out of every list, and shows it only to a command that names it alone.

const (
	// A scan asks about at most mostNewSleepers for the first time, and about mostOldSleepers again, sleepersAtOnce at a time.
	mostNewSleepers = 128
	mostOldSleepers = 16
	sleepersAtOnce  = 8
)

// sleepers has what was last said of the nodes that a partition has and sinfo does not list, by name.
type sleepers map[string]*sleeper

type sleeper struct {
	name  string
	asked time.Time
	// records is empty for a node that is hidden for another reason, as a future one is.
	records []record
}

// listNodes returns those of some partitions, and whether any has yet to be asked about.
func (c *Client) listNodes(config *config, partitions []string) (nodes []record, partial bool, err error) {
	if nodes, err = c.list("sinfo", nodeFields, "--Node", "--partition="+strings.Join(partitions, ",")); err != nil {
		return nil, false, err
	}
	hidden := c.hiddenAmong(config, partitions, nodes)
	if err := c.askAbout(hidden); err != nil {
		return nil, false, err
	}
	for _, s := range hidden {
		nodes, partial = append(nodes, s.records[:min(1, len(s.records))]...), partial || s.asked.IsZero()
	}
	return nodes, partial, nil
}

// hiddenAmong returns the nodes that some partitions have beyond those that are listed, and forgets all other sleepers.
func (c *Client) hiddenAmong(config *config, partitions []string, listed []record) (hidden []*sleeper) {
	seen, known := make(map[string]bool, len(listed)), c.sleepers
	for _, r := range listed {
		seen[r["NodeList"]] = true
	}
	c.sleepers = sleepers{}
	for _, partition := range partitions {
		names, _ := hostlist.Expand(config.partitions.text(partition)) // Slurm wrote it.
		for _, name := range names {
			if !seen[name] {
				s := cmp.Or(known[name], &sleeper{name: name})
				seen[name], c.sleepers[name], hidden = true, s, append(hidden, s)
			}
		}
	}
	return hidden
}

// askAbout asks Slurm about those of some sleepers of which least is known.
func (c *Client) askAbout(hidden []*sleeper) error {
	var asking errgroup.Group
	asking.SetLimit(sleepersAtOnce)
	for i, s := range slices.SortedStableFunc(slices.Values(hidden), func(a, b *sleeper) int { return a.asked.Compare(b.asked) }) {
		if i >= mostNewSleepers || !s.asked.IsZero() && (i >= mostOldSleepers || time.Since(s.asked) < configLife) {
			break
		}
		asking.Go(func() error {
			records, err := c.list("sinfo", nodeFields, "--Node", "--all", "--nodes="+s.name)
			if err == nil {
				s.asked, s.records = time.Now(), slices.DeleteFunc(records, func(r record) bool { return r["NodeList"] != s.name })
			}
			return err
		})
	}
	return asking.Wait()
}
