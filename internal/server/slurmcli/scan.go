package slurmcli

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/text/hostlist"
	"tutti/internal/text/units"
)

// Scan implements bridge.Slurm.
func (c *Client) Scan(known map[bridge.JobID]string, partitions ...string) (*bridge.Scan, error) {
	scan := c.scan
	if c.login != nil {
		scan = c.scanOwnJobs
	}
	c.checkAgain()
	s, err := scan(known, partitions)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		// It may come back with other settings, and without the reaper.
		c.config, c.reaperAt = nil, time.Time{}
		return nil, err
	}
	dateRequeues(s, c.last, core.Time(time.Now().UnixNano()))
	c.last, c.pulse = s, nil
	for _, j := range s.Jobs {
		if j.Label == bridge.Pulse && j.State < bridge.Running {
			c.pulse = &j
		}
	}
	if c.pulse != nil && !c.pulse.Signed && !c.isOperator() {
		s.Unreaped = c.checkReaper(c.pulse)
	}
	return s, nil
}

// sayings are Slurm's answers for one scan.
type sayings struct {
	config       *config
	named        []string
	nodes, jobs  []record
	partial      bool
	reservations string
	triggers     leftovers
}

func (c *Client) scan(known map[bridge.JobID]string, named []string) (*bridge.Scan, error) {
	config, err := c.readConfig()
	if err != nil {
		return nil, err
	}
	said := &sayings{}
	var asking errgroup.Group
	asking.Go(func() (err error) {
		said.nodes, said.partial, err = c.listNodes(config, config.covered(named))
		return err
	})
	asking.Go(func() (err error) {
		said.jobs, err = c.listJobs(config, known)
		return err
	})
	asking.Go(func() (err error) {
		said.reservations, err = c.ask("scontrol", "--oneliner", "show", "reservation")
		return err
	})
	if config.barsRoot {
		asking.Go(func() error { return c.addTriggerPulse(&said.triggers) })
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	s := c.readScan(config, said, known, named)
	if err := c.checkSight(s, config, known); err != nil {
		return nil, err
	}
	return s, c.addLimits(s, config, said.jobs)
}

// existing returns those of some partitions that Slurm has, and covered adds the bridge's own.
func (c *config) existing(named []string) []string {
	return slices.DeleteFunc(slices.Clone(named), func(name string) bool { return c.partitions[name] == "" })
}

func (c *config) covered(named []string) []string { return append(c.existing(named), c.partition) }

func (c *Client) readScan(config *config, said *sayings, known map[bridge.JobID]string, named []string) *bridge.Scan {
	nodes, jobs, reservations := said.nodes, said.jobs, said.reservations
	known = c.byNumbers(known, jobs)
	c.markNamesakes(jobs, known)
	c.noteNumbers(jobs)
	s := &bridge.Scan{Settings: config.Settings, Partial: said.partial, Jobs: said.triggers.jobs, LongestGrace: config.longestGrace, Warnings: slices.Clone(config.warnings)}
	s.Leaves, nodes = config.leaves, config.addPartitions(s, nodes, named)
	places := addNodes(s, nodes, config.overheads, lastEnd(jobs))
	home := &partition{
		name: config.partition, others: config.existing(named), scan: s, places: places, all: config.partitions, answers: map[request]usable{}, closed: closedReservations(reservations),
	}
	s.Islands = home.islands(config.trees)
	urgentPriority := c.urgentPriority(&config.preemption, jobs)
	for _, r := range jobs {
		r["ExcNodes"] = config.excluded[r["JobID"]]
		c.addOthersPilot(s, r)
		if j, matters := readJob(c.identify(r, known), r, home); matters {
			if n, here := places[j.First]; here {
				j.Address = nodes[n]["NodeAddr"]
			}
			if j.Priority < urgentPriority {
				config.markVictim(&j, r)
			}
			s.Jobs = append(s.Jobs, j)
		}
	}
	s.Reservations = c.readReservations(reservations, places, config.repeatsByStart)
	return s
}

// addPartitions adds the settings of the named ones to a scan. It returns each node once, with those that it is in.
func (c *config) addPartitions(s *bridge.Scan, nodes []record, named []string) []record {
	if len(named) == 0 {
		return nodes
	}
	members := map[string]string{}
	s.Others = map[string]bridge.Settings{}
	for _, name := range append([]string{""}, named...) {
		if name != "" {
			s.Others[name] = c.of(name).Settings
		}
		names, _ := hostlist.Expand(c.partitions.text(cmp.Or(name, c.partition))) // Slurm wrote it.
		for _, node := range names {
			members[node] += "," + name
		}
	}
	return slices.DeleteFunc(nodes, func(r record) bool {
		r[membersField] = members[r["NodeList"]]
		delete(members, r["NodeList"])
		return r[membersField] == ""
	})
}

// A record is one job, node, partition or reservation, by the names of its fields.
type record map[string]string

// list runs squeue or sinfo. A job's name may hold anything, so fields end with a random word.
func (c *Client) list(name string, fields []string, args ...string) ([]record, error) {
	end := "|" + rand.Text()[:10]
	output, err := c.ask(name, append(args, "--noheader", "--Format="+strings.Join(fields, ":"+end+",")+":"+end)...)
	if err != nil {
		return nil, err
	}
	values := strings.Split(output, end)
	values = values[:len(values)-1]
	if len(values)%len(fields) != 0 {
		return nil, fmt.Errorf("%s printed %d fields, and each line should have %d", name, len(values), len(fields))
	}
	records := make([]record, 0, len(values)/len(fields))
	for row := range slices.Chunk(values, len(fields)) {
		r := make(record, len(fields))
		for i, value := range row {
			if i == 0 {
				value = value[strings.LastIndexByte(value, '\n')+1:] // A site's wrapper may print a banner first.
			}
			if fields[i] != "Name" {
				value = strings.ToValidUTF8(strings.TrimSpace(value), "?")
			}
			r[fields[i]] = value
		}
		records = append(records, r)
	}
	return records, nil
}

// pairs reads one of scontrol's lines of Key=value.
func pairs(line string) record {
	r := record{}
	for word := range strings.FieldsSeq(line) {
		if key, value, ok := strings.Cut(word, "="); ok && r[key] == "" {
			r[key] = value
		}
	}
	return r
}

// text returns a field, or "" for the words by which Slurm says that there is none.
func (r record) text(field string) string {
	if value := r[field]; value != "(null)" && value != "N/A" && value != "n/a" {
		return value
	}
	return ""
}

// number returns the number that a field begins with, or zero.
func (r record) number(field string) int64 {
	value := r[field]
	n, _ := strconv.ParseInt(value[:len(value)-len(strings.TrimLeft(value, "0123456789"))], 10, 64)
	return n
}

func (r record) seconds(field string) time.Duration {
	return time.Duration(r.number(field)) * time.Second
}

func (r record) time(field string) core.Time { return core.Time(r.seconds(field)) }

// limit returns a time limit, or zero if there is none. One under an hour may lack its hours.
func (r record) limit(field string) time.Duration {
	text := r[field]
	if strings.Count(text, ":") == 1 {
		text = "0:" + text
	}
	d, _ := units.ParseDuration(text)
	return d
}

// nodes returns the places of those nodes in a host list that have one.
func (r record) nodes(field string, places map[string]int32) (found []int32) {
	names, _ := hostlist.Expand(r.text(field)) // Slurm writes no list that this cannot read.
	for _, name := range names {
		if n, ok := places[name]; ok {
			found = append(found, n)
		}
	}
	return found
}
