package slurmsim

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/frontend/sbatch"
	"tutti/internal/text/hostlist"
	"tutti/internal/text/textfile"
)

const (
	maxConfSize = 16 << 20
	maxIncludes = 8
)

// A Site is what the slurm.conf files of a site's clusters add to it.
type Site struct {
	// WithNodes is a copy in which those clusters have their nodes, for traces and records. No scheduler may be given it.
	WithNodes *site.Site
	// Confs are by group.
	Confs map[int]*Conf
}

// ReadSite reads the slurm.conf of each cluster that has one.
func ReadSite(s *site.Site) (Site, error) {
	taken, confs := map[string]bool{}, map[int]*Conf{}
	for _, c := range s.Clusters {
		for _, node := range c.Nodes {
			taken[node.Name] = true
		}
	}
	withNodes := new(*s)
	withNodes.Clusters = slices.Clone(s.Clusters)
	for i, c := range s.Clusters {
		if c.Slurm == nil {
			continue
		}
		conf, err := ReadConf(c.Slurm)
		if err != nil {
			return Site{}, fmt.Errorf("%s keeps its own Slurm, whose nodes and settings come from its slurm.conf: %w", c.Name, err)
		}
		// A trace names a node without its cluster.
		clashes := slices.ContainsFunc(conf.Nodes, func(n site.Node) bool { return taken[n.Name] })
		for n := range conf.Nodes {
			if clashes {
				conf.Nodes[n].Name = c.Name + "-" + conf.Nodes[n].Name
			}
			taken[conf.Nodes[n].Name] = true
		}
		withNodes.Clusters[i], confs[c.Group] = new(*c), conf
		withNodes.Clusters[i].Classes, withNodes.Clusters[i].Nodes = conf.Classes, conf.Nodes
	}
	return Site{withNodes, confs}, nil
}

// ReadConf reads a slurm.conf, for the bridge's partition.
func ReadConf(s *site.Slurm) (*Conf, error) {
	f := &confFile{all: settings{}, defaults: map[string]settings{}, tables: map[string][]settings{}}
	if err := f.read(s.Conf, maxIncludes); err != nil {
		return nil, err
	}
	i := slices.IndexFunc(f.tables[partitionKey], func(p settings) bool {
		return p[partitionKey] == s.Partition || s.Partition == "" && strings.EqualFold(p["default"], "yes")
	})
	if i < 0 {
		return nil, fmt.Errorf("%s has no partition %s", s.Conf, cmp.Or(s.Partition, "with Default=YES"))
	}
	partition := f.tables[partitionKey][i]
	conf, err := readSettings(f.all, partition)
	if err = errors.Join(err, f.addNodes(conf, partition["nodes"])); err != nil {
		return nil, fmt.Errorf("%s: %w", s.Conf, err)
	}
	conf.Settings.LeadTime, conf.Settings.FixedLead = cmp.Or(s.LeadTime, conf.Settings.LeadTime), s.LeadTime != 0
	conf.Settings.Unprivileged = !s.Reserves()
	return conf, nil
}

// settings has values by their keys, which are in lower case.
type settings map[string]string

// The lines that begin with these keys have settings of their own.
const (
	nodeKey      = "nodename"
	partitionKey = "partitionname"
	nodeSetKey   = "nodeset"
)

type confFile struct {
	all settings
	// tables has such lines by their first keys, and defaults what lines named DEFAULT have said so far.
	tables   map[string][]settings
	defaults map[string]settings
}

var (
	comment = regexp.MustCompile(`(?m)#.*`)
	include = regexp.MustCompile(`(?i)^\s*include\s+(\S+)`)
	pair    = regexp.MustCompile(`(\w+)\s*=\s*("[^"]*"|\S*)`)
)

func (f *confFile) read(path string, includes int) error {
	text, err := textfile.Load(path, maxConfSize)
	if err != nil {
		return err
	}
	for line := range strings.Lines(strings.ReplaceAll(comment.ReplaceAllString(string(text), ""), "\\\n", " ")) {
		other := include.FindStringSubmatch(line)
		if other == nil {
			f.add(pair.FindAllStringSubmatch(line, -1))
			continue
		}
		if includes == 0 {
			return fmt.Errorf("%s: files include each other without end", path)
		} else if !filepath.IsAbs(other[1]) {
			other[1] = filepath.Join(filepath.Dir(path), other[1])
		}
		if err := f.read(other[1], includes-1); err != nil {
			return err
		}
	}
	return nil
}

func (f *confFile) add(pairs [][]string) {
	if pairs == nil {
		return
	}
	key, own := strings.ToLower(pairs[0][1]), settings{}
	maps.Copy(own, f.defaults[key])
	for _, p := range pairs {
		own[strings.ToLower(p[1])] = strings.Trim(p[2], `"`)
	}
	switch {
	case key != nodeKey && key != partitionKey && key != nodeSetKey:
		for key, value := range own {
			f.all[key] = strings.ToLower(value)
		}
	case strings.EqualFold(own[key], "default"):
		f.defaults[key] = own
	default:
		f.tables[key] = append(f.tables[key], own)
	}
}

// addNodes adds those of a partition's list, which may name sets.
func (f *confFile) addNodes(conf *Conf, list string) error {
	r, members, features := &reader{}, map[string]bool{}, map[string]bool{}
	for _, name := range r.hosts(list) {
		members[name] = true
	}
	for _, set := range f.tables[nodeSetKey] {
		if members[set[nodeSetKey]] {
			features[set["feature"]] = true
			for _, name := range r.hosts(set["nodes"]) {
				members[name] = true
			}
		}
	}
	for _, line := range f.tables[nodeKey] {
		class := r.class(line)
		all := strings.EqualFold(list, "all") || slices.ContainsFunc(class.Features, func(name string) bool { return features[name] })
		names := slices.DeleteFunc(r.hosts(line[nodeKey]), func(name string) bool { return !all && !members[name] })
		i := slices.IndexFunc(conf.Classes, func(other site.Class) bool { return other.String() == class.String() })
		if i < 0 && len(names) > 0 {
			i, conf.Classes = len(conf.Classes), append(conf.Classes, class)
		}
		for _, name := range names {
			conf.Classes[i].Count++
			conf.Nodes, conf.Weights = append(conf.Nodes, site.Node{Name: name, Class: i}), append(conf.Weights, r.number(line, "weight", 1, 0))
		}
	}
	if r.err != nil || conf.Nodes == nil {
		return cmp.Or(r.err, errors.New("the partition has no nodes"))
	}
	var moved []int
	conf.Classes, moved = site.ByScarcity(conf.Classes)
	for i, node := range conf.Nodes {
		conf.Nodes[i].Class = moved[node.Class]
	}
	return nil
}

// list reads a value such as that of SchedulerParameters.
func (s settings) list(key string) settings {
	parts := settings{}
	for part := range strings.SplitSeq(s[key], ",") {
		if name, value, _ := strings.Cut(part, "="); name != "" {
			parts[name] = value
		}
	}
	return parts
}

// flag takes a key that has no value out of the settings, and reports whether it was there.
func (s settings) flag(key string) bool {
	_, set := s[key]
	delete(s, key)
	return set
}

// A reader keeps its first error, and the keys that it has read.
type reader struct {
	err  error
	keys []string
}

// value returns "" for a setting that is missing, or is no bound.
func (r *reader) value(s settings, key string) string {
	if r.keys = append(r.keys, key); strings.EqualFold(s[key], "infinite") || strings.EqualFold(s[key], "unlimited") {
		return ""
	}
	return s[key]
}

func (r *reader) number(s settings, key string, otherwise, least int) int {
	if r.value(s, key) == "" {
		return otherwise
	}
	n, err := strconv.ParseInt(s[key], 10, 32)
	if err != nil || int(n) < least {
		r.err = cmp.Or(r.err, fmt.Errorf("the simulator needs %s to be a whole number from %d, not %.40q", key, least, s[key]))
		return otherwise
	}
	return int(n)
}

func (r *reader) time(s settings, key string, otherwise int, unit time.Duration) time.Duration {
	return time.Duration(r.number(s, key, otherwise, 0)) * unit
}

// period is time for one that cannot be zero.
func (r *reader) period(s settings, key string, otherwise int, unit time.Duration) time.Duration {
	return time.Duration(r.number(s, key, otherwise, 1)) * unit
}

// limit reads a time that is written as a job's limit is.
func (r *reader) limit(s settings, key string, otherwise time.Duration) time.Duration {
	if r.value(s, key) == "" {
		return otherwise
	}
	d, err := sbatch.ParseLimit(s[key])
	if err != nil {
		r.err = cmp.Or(r.err, fmt.Errorf("%s: %w", key, err))
	}
	return d
}

func (r *reader) hosts(list string) []string {
	if list == "" {
		return nil
	}
	names, err := hostlist.Expand(list)
	r.err = cmp.Or(r.err, err)
	return names
}

var gpus = regexp.MustCompile(`(?:^|,)gpu(?::([^:,]*[^:,\d][^:,]*))?(?::(\d+))?`)

func (r *reader) class(node settings) site.Class {
	factor := func(key string) int { return r.number(node, key, 1, 1) }
	cpus := factor("boards") * r.number(node, "sockets", factor("socketsperboard"), 1) * factor("corespersocket") * factor("threadspercore")
	class := site.Class{CPUs: r.number(node, "cpus", cpus, 1), Memory: int64(factor("realmemory")) << 20, Storage: int64(r.number(node, "tmpdisk", 0, 0)) << 20}
	class.Features = slices.Sorted(maps.Keys(settings{"": cmp.Or(node["features"], node["feature"])}.list("")))
	if found := gpus.FindStringSubmatch(node["gres"]); found != nil {
		class.GPUType, class.GPUs = found[1], r.number(settings{"gres": found[2]}, "gres", 1, 0)
	}
	return class
}

// bearsOnScheduling matches such keys of slurm.conf.
var bearsOnScheduling = regexp.MustCompile(`^(priority(weight.*|flags)|preempt(type|mode)|(pro|epi)log(slurmctld)?|topologyplugin|completewait|resumeprogram|licenses)$`)

// unread returns those that were set and not read.
func (r *reader) unread(all, tuning settings) (keys []string) {
	for key, value := range all {
		if bearsOnScheduling.MatchString(key) && !slices.Contains([]string{"0", "off", "preempt/none", "topology/none"}, value) {
			keys = append(keys, key)
		}
	}
	return slices.DeleteFunc(slices.Sorted(slices.Values(slices.AppendSeq(keys, maps.Keys(tuning)))), func(key string) bool { return slices.Contains(r.keys, key) })
}
