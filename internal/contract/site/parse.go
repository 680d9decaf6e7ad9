package site

import (
	"cmp"
	_ "embed" // for Harrowgate
	"net"
	"strconv"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/text/textfile"
	"tutti/internal/text/tomlfile"
	"tutti/internal/text/units"
)

// The limits of a site file.
const (
	MaxClusters = core.MaxGroups - 1
	MaxNodes    = 1_000_000
	// MaxClasses bounds the kinds of node in one cluster.
	MaxClasses = 256
	// MaxName bounds the names of clusters, accounts, users and features.
	MaxName = 63
)

// HarrowgateTOML is the site file of the built-in site.
//
//go:embed harrowgate.toml
var HarrowgateTOML string

// Harrowgate returns the built-in site: four clusters with 10,000 nodes.
func Harrowgate() *Site {
	s, err := Parse("harrowgate.toml", []byte(HarrowgateTOML))
	if err != nil {
		panic(err)
	}
	return s
}

// Load reads and checks a site file.
func Load(path string) (*Site, error) {
	data, err := textfile.Load(path, tomlfile.MaxSize)
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// A reader holds what must be unique across the whole file.
type reader struct {
	clusters  map[string]bool
	addresses map[string]bool
	// nodes has each machine's first, and size counts them all.
	nodes map[string]nodePlace
	size  int
}

type nodePlace struct {
	cluster *Cluster
	index   int
}

// Parse checks a site file and fills in its defaults. Filename is for messages.
func Parse(filename string, data []byte) (*Site, error) {
	top, err := tomlfile.Parse(filename, data)
	if err != nil {
		return nil, err
	}
	r := reader{map[string]bool{}, map[string]bool{}, map[string]nodePlace{}, 0}
	top.Allow("name", "short_ids", "policy", "notices", "parent", "account", "cluster", "facility")
	top.Require("name")
	s := &Site{Name: readTitle(top), Policy: readPolicy(top.Table("policy")), ShortIDs: top.Bool("short_ids")}
	s.Notices = readNotices(top.Table("notices"))
	parent := top.Table("parent")
	parent.Allow("replicas")
	s.Parent = r.replicas(parent)
	s.readAccounts(top.Tables("account"))
	clusters := top.Tables("cluster")
	if len(clusters) == 0 || len(clusters) > MaxClusters {
		top.Fail("cluster", "a site needs from 1 to %d [[cluster]] tables, not %d", MaxClusters, len(clusters))
	}
	for i := 0; i < len(clusters) && top.Err() == nil; i++ {
		s.Clusters = append(s.Clusters, r.cluster(clusters[i], i+1))
		if s.ShortIDs && s.Clusters[i].Slurm != nil {
			top.Fail("short_ids", "short_ids does not go with a cluster that keeps its Slurm, which has the same ids")
		}
	}
	if top.Err() == nil {
		r.checkSliceNames(top, s)
		s.readFacilities(top)
	}
	if err := top.Err(); err != nil {
		return nil, err
	}
	return s, nil
}

func readPolicy(t tomlfile.Table) Policy {
	t.Allow(withCapKeys("horizon", "half_life", "max_limit", "max_grace", "keep", "node_timeout", "preemptible_rate", "max_jobs", "max_rate", "users")...)
	const year = 365 * units.Day
	return Policy{
		Horizon:         readSpan(t, "horizon", 5*time.Minute, time.Second, 10*year),
		HalfLife:        readSpan(t, "half_life", 7*units.Day, time.Second, 10*year),
		MaxLimit:        readSpan(t, "max_limit", year, time.Second, 10*year),
		MaxGrace:        readSpan(t, "max_grace", 5*time.Minute, core.KillGrace, core.LongestGrace),
		NodeTimeout:     readSpan(t, "node_timeout", 2*time.Minute, core.SilenceShown, units.Day),
		PreemptibleRate: readNumber(t, "preemptible_rate", 0.5, 1),
		Keep:            readSpan(t, "keep", 0, time.Second, 100*year),
		maxJobs:         readLimit(t, "max_jobs", 0, defaultMaxJobs),
		caps:            readCaps(t),
		maxRate:         readLimit(t, "max_rate", 1, defaultMaxRate),
	}
}

// readSpan reads a duration that has a default and bounds.
func readSpan(t tomlfile.Table, key string, usual, least, most time.Duration) time.Duration {
	d := t.Duration(key)
	if t.Has(key) && (d < least || d > most) {
		t.Fail(key, "%s must be from %s to %s", key, units.FormatDuration(least), units.FormatDuration(most))
	}
	return cmp.Or(d, usual)
}

// replicas reads a list of addresses, or a count of replicas without any.
func (r *reader) replicas(t tomlfile.Table) []Replica {
	const key, usual, most = "replicas", 3, 5
	if !t.Has(key) {
		return make([]Replica, usual)
	}
	var replicas []Replica
	if tomlfile.Is[int64](t, key) {
		replicas = make([]Replica, t.Int(key, 1, most))
	} else {
		for _, address := range t.Words(key) {
			host, port, err := net.SplitHostPort(address)
			if n, _ := strconv.Atoi(port); err != nil || !validHost(host) || n < 1 || n > 65535 {
				t.Fail(key, "%.80q is not an address that others can dial, such as \"sched1:7400\"", address)
			}
			if r.addresses[strings.ToLower(address)] {
				t.Fail(key, "two replicas have the address %q", address)
			}
			r.addresses[strings.ToLower(address)] = true
			replicas = append(replicas, Replica{Address: address})
		}
	}
	if len(replicas)%2 == 0 || len(replicas) > most {
		t.Fail(key, "a scheduler has 1, 3 or 5 replicas, not %d", len(replicas))
	}
	return replicas
}
