package gen

import (
	"bytes"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/jsonl"
)

func generate(t *testing.T, s *site.Site, change func(*Config)) *trace.Trace {
	t.Helper()
	c := Defaults()
	change(&c)
	tr, err := Generate(s, c)
	if err != nil {
		t.Fatal(err)
	}
	return tr
}

func parse(t *testing.T, text string) *site.Site {
	t.Helper()
	s, err := site.Parse("site.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestHarrowgateIsSaturatedByUnevenUsers(t *testing.T) {
	s := site.Harrowgate()
	tr := generate(t, s, func(c *Config) { c.Duration, c.Ensembles = 72*time.Hour, 0 })
	p := Describe(s, tr)
	if p.Backlog != 40_000 || math.Abs(float64(p.Workflows)/72-300) > 15 || p.Wide < 70 || math.Abs(p.WorkflowHours-6) > 1 {
		t.Errorf("got %v", p)
	}
	if slices.Min(p.Offered) < 0.999 || slices.Max(p.Offered) > 1.1 {
		t.Errorf("offered %v", p.Offered)
	}
	var jobs, busiest, used float64
	for _, l := range tr.Lines {
		if l.Kind() == trace.KindJob {
			jobs, used = jobs+1, used+min(*l.Runtime/l.Limit, 1)
			if len(l.User) == 2 {
				busiest++
			}
		}
	}
	if busiest/jobs < 0.4 || used/jobs > 0.5 {
		t.Errorf("nine users have %.2f of the jobs, which use %.2f of their limits", busiest/jobs, used/jobs)
	}
}

func TestEveryLineCanBePlayedOnAnySite(t *testing.T) {
	lone := "name = \"s\"\n[policy]\nmax_limit = \"20s\"\n[[cluster]]\nname = \"c\"\n[[cluster.nodes]]\nnames = \"n1\"\ncpus = 1\nmemory = \"1G\"\n"
	coupled := Defaults()
	coupled.Workflows = 1
	if _, err := Generate(parse(t, lone), coupled); err == nil {
		t.Error("made workflows for one cluster")
	}
	for _, text := range []string{lone, ScaledSite(site.Harrowgate(), 0.002), site.HarrowgateTOML} {
		s := parse(t, text)
		made := generate(t, s, func(c *Config) {
			c.Duration, c.Compress, c.Backlog, c.Queries, c.NodeFailures, c.Faults = 5*time.Minute, 60, 500, 1, 0.1, 0.1
			if len(s.Clusters) > 1 {
				c.Workflows, c.Wide, c.Giant, c.Ensembles, c.EnsembleSize = 1, 0.1, 1, 2, 10
			}
		})
		path := filepath.Join(t.TempDir(), "t.jsonl.gz")
		if err := jsonl.Create(path, made.Write); err != nil {
			t.Fatal(err)
		}
		tr, err := trace.Load(path, s)
		if err != nil || len(tr.Lines) != len(made.Lines) {
			t.Fatal(err)
		}
		for _, l := range tr.Lines {
			if l.Kind() != trace.KindJob {
				continue
			}
			if err := jobspec.Check(s, l.Group(s), l.Spec(0), "admin", true); err != nil {
				t.Fatalf("%s: %+v: %v", s.Name, l, err)
			}
		}
	}
}

func TestSeedDecidesTheTrace(t *testing.T) {
	write := func(seed uint64) []byte {
		var out bytes.Buffer
		tr := generate(t, site.Harrowgate(), func(c *Config) { c.Seed, c.Duration, c.Backlog, c.Faults = seed, time.Hour, 100, 0.01 })
		if err := tr.Write(&out); err != nil {
			t.Fatal(err)
		}
		return out.Bytes()
	}
	if first := write(1); !bytes.Equal(first, write(1)) || bytes.Equal(first, write(2)) {
		t.Error("equal seeds must give equal traces, and others different ones")
	}
}

func TestFaultsStayWithinWhatThePromisesAssume(t *testing.T) {
	tr := generate(t, site.Harrowgate(), func(c *Config) { c.Duration, c.Backlog, c.Faults = time.Hour, 0, 1 })
	healed, kinds := map[string]float64{}, map[string]bool{}
	for _, l := range tr.Lines {
		if l.Kind() != trace.KindFault {
			continue
		}
		disk := l.Fault == trace.Wipe || l.Fault == trace.Rollback
		if l.At < healed[l.Target] || disk && l.Who != trace.Leader && l.Who != trace.Follower {
			t.Fatalf("got %+v", l)
		}
		healed[l.Target], kinds[l.Fault] = l.At+l.For, true
	}
	if len(kinds) != len(trace.Faults) || len(healed) != 5 {
		t.Errorf("got only %v on %v", kinds, healed)
	}
}

func TestRates(t *testing.T) {
	var r Rate
	if err := r.Set("6000/m"); err != nil || r != 100 {
		t.Fatalf("got %v, %v", r, err)
	}
	for _, text := range []string{"400", "-1/s", "NaN/s", "3/week", ""} {
		if r := r; r.Set(text) == nil {
			t.Errorf("took %q", text)
		}
	}
	s := site.Harrowgate()
	p := Describe(s, generate(t, s, func(c *Config) { c.Duration, c.Backlog, c.Jobs = time.Minute, 0, r }))
	if p.Jobs < 6000 || p.Jobs > 6200 {
		t.Errorf("100/s for a minute gave %d jobs", p.Jobs)
	}
	c := Defaults()
	c.Workflows = 1e6
	if _, err := Generate(s, c); err == nil || !strings.Contains(err.Error(), "the limit is") {
		t.Errorf("a huge trace gave %v", err)
	}
}

func TestScaledSites(t *testing.T) {
	h := site.Harrowgate()
	five := parse(t, ScaledSite(h, 5)+CompressedPolicy(h, 60))
	for i, c := range five.Clusters {
		for k, class := range c.Classes {
			if want := h.Clusters[i].Classes[k]; class.Count != 5*want.Count || class.String() != want.String() {
				t.Errorf("%s has %d of %v", c.Name, class.Count, class)
			}
		}
	}
	if five.Policy.Horizon != h.Policy.Horizon/60 {
		t.Errorf("the horizon is %v", five.Policy.Horizon)
	}
	federation, nodes := parse(t, Federation(h)), 0
	for _, c := range federation.Clusters {
		nodes += len(c.Nodes)
	}
	if len(federation.Clusters) != 40 || nodes != 250_000 || len(federation.Clusters[0].Nodes) != 100_000 {
		t.Errorf("%d clusters with %d nodes", len(federation.Clusters), nodes)
	}
}

func TestBookingsComeFromTheAccountsThatMayBook(t *testing.T) {
	c := Defaults()
	c.Bookings = 0.01
	if _, err := Generate(site.Harrowgate(), c); err == nil {
		t.Error("made bookings for a site where nobody may book")
	}
	s := parse(t, site.HarrowgateTOML+"[[account]]\nname = 'plain'\n[[account]]\nname = 'beam'\nusers = ['bea']\nbooking_node_hours = 1000\n")
	bookings := 0
	for _, l := range generate(t, s, func(c *Config) { c.Duration, c.Backlog, c.Bookings = time.Hour, 0, 0.01 }).Lines {
		if !l.Book {
			continue
		}
		if bookings++; l.User != "bea" || l.Account != "beam" || *l.Begin <= l.At {
			t.Errorf("got %+v", l)
		}
	}
	if bookings < 20 || bookings > 55 {
		t.Errorf("got %d bookings in an hour", bookings)
	}
}
