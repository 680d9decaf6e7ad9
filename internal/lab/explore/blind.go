package explore

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// A site boots blind if all its schedulers lose power together, and half or more of its
// groups have wrong wall clocks. It sees just what it would if those were right and the
// outage had been longer or shorter, so it cannot know the true time. From then on, starts
// are held against T, and against maintenance windows, on the site's own clock.

// savedEvery is how often, in seconds, a replica saves the error of its wall clock.
const savedEvery = 2

// A blindness is when a site first booted blind, and by how much its wall clocks were wrong in all from then on.
type blindness struct{ since, most float64 }

// findBlindness takes faults in order of their starts. It returns nil if the site could always know the time.
func findBlindness(faults []record.Fault, groups int) *blindness {
	whole := func(f record.Fault) bool { return f.Who == trace.WholeCluster || f.Who == trace.AllReplicas }
	cuts := slices.DeleteFunc(slices.Clone(faults), func(f record.Fault) bool { return f.Fault != sim.PowerCut || !whole(f) })
	for _, cut := range cuts {
		dark, booted := map[string]bool{}, cut.At
		for _, other := range cuts {
			if other.At <= cut.At && cut.At < other.At+other.For {
				dark[other.Target] = true
			}
			if other.At <= booted {
				booted = max(booted, other.At+other.For)
			}
		}
		// A group's wall clock is that of two of its three replicas.
		skewed, wrong, b := map[string]int{}, map[string]bool{}, &blindness{since: cut.At}
		for _, f := range faults {
			if f.Fault != trace.Skew || f.Who == trace.OneAgent || f.At+f.For < cut.At-savedEvery {
				continue
			}
			b.most += math.Abs(f.By)
			if f.At <= booted {
				skewed[f.Target]++
				if whole(f) || skewed[f.Target] > 1 {
					wrong[f.Target] = true
				}
			}
		}
		if len(dark) == groups && 2*len(wrong) >= groups {
			return b
		}
	}
	return nil
}

// readSiteClock gives each run since a blind boot the error of the clock that began it.
func (r *run) readSiteClock(played *record.Record) error {
	for i := range played.Runs {
		run := &played.Runs[i]
		if r.blind == nil || run.Start < r.blind.since {
			continue
		}
		ordered := run.Start
		for _, hold := range played.Holds {
			if hold.ID == run.ID && hold.Attempt == run.Attempt && hold.Cluster == run.Cluster && hold.Armed != nil {
				// A piece's start is fixed when it is armed.
				ordered = *hold.Armed
			}
		}
		run.SiteAhead = r.sim.SiteAhead(r.site.Cluster(run.Cluster).Group, ordered)
		if math.Abs(run.SiteAhead) > r.blind.most+1 {
			return fmt.Errorf("site time was %.1f s out at %.3f, but wall clocks only by %.1f s", run.SiteAhead, ordered, r.blind.most)
		}
	}
	for i, expiry := range played.Expiries {
		if r.blind != nil && expiry.At >= r.blind.since {
			played.Expiries[i].SiteAhead = r.blind.most
		}
	}
	return checkOneClock(played.Runs)
}

// checkOneClock keeps pieces that start apart from each being on time by its own cluster's clock.
func checkOneClock(runs []record.Run) error {
	for i, a := range runs {
		for _, b := range runs[:i] {
			if a.ID == b.ID && a.Attempt == b.Attempt && a.Replaces+b.Replaces == "" && math.Abs(a.SiteAhead-b.SiteAhead) > 1 {
				return fmt.Errorf("%s started by site times that were %.1f s and %.1f s out", a.ID, a.SiteAhead, b.SiteAhead)
			}
		}
	}
	return nil
}

// expected reports whether a warning is one that a blind boot must leave: that the
// mended wall clocks disagree with site time.
func (r *run) expected(group int, warning string) bool {
	return r.blind != nil && strings.HasPrefix(warning, "the wall clock") && math.Abs(r.sim.SiteAhead(group, r.sim.Now())) > 0.9
}
