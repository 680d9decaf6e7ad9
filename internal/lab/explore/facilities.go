package explore

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// facilitySeeds is a bit of the seed. With it the clusters belong to two or three partners, which are far apart and whose
// clocks differ by minutes. It goes with all but the narrow cases.
const facilitySeeds = 1 << 41

func (r *run) hasFacilities() bool { return r.seed&facilitySeeds != 0 && !r.oneSite }

// addFacilities deals out a site file's clusters, and draws how far the clocks of each facility are ahead.
func (r *run) addFacilities(text string) string {
	for !strings.Contains(text, "beech") {
		text = r.drawSite()
	}
	clusters := [][]string{{"ash"}, {"beech"}}
	if strings.Contains(text, "cedar") {
		clusters = pick(r.dice, [][]string{{"ash"}, {"beech"}, {"cedar"}}, [][]string{{"ash", "cedar"}, {"beech"}}, [][]string{{"ash"}, {"beech", "cedar"}})
	}
	var lists []string
	for _, own := range clusters {
		lists = append(lists, `"`+strings.Join(own, `", "`)+`"`)
	}
	tables, ahead := drawFacilities(r.dice, lists)
	r.ahead = ahead
	return text + tables
}

// drawFacilities returns the tables of facilities that have some lists of clusters.
func drawFacilities(d dice, lists []string) (text string, ahead map[string]time.Duration) {
	ahead = map[string]time.Duration{}
	for i, own := range lists {
		name := []string{"north", "south", "west"}[i]
		text += fmt.Sprintf("\n[[facility]]\nname = %q\nclusters = [%s]\nround_trip = \"%dms\"\n", name, own, pick(d, 0, 17, 45, 150))
		ahead[name] = core.DurationOf(d.sign() * pick(d, 0, d.scale(0.001, 2), d.seconds(60, 600)))
	}
	return text, ahead
}

// addHomes sends some jobs to another facility than their first piece's. A job can depend only on those of its own home.
func (r *run) addHomes(t *trace.Trace, d dice) {
	homes := map[string]string{}
	for _, job := range t.Lines {
		if job.Target == trace.Parent {
			job.Target = r.someParent(d)
		}
		if job.Kind() != trace.KindJob {
			continue
		}
		if d.chance(0.3) {
			job.Home = pick(d, r.site.Facilities...).Name
		}
		homes[job.ID] = job.Facility(r.site).Name
		for _, after := range []*[]string{&job.AfterOK, &job.AfterAny, &job.AfterNotOK} {
			*after = slices.DeleteFunc(*after, func(id string) bool { return homes[id] != homes[job.ID] })
		}
	}
}

// planBorders cuts the link between two parents, one way or both, at some step. It keeps a facility from booting with
// wrong clocks, after which the record's times would not be true.
func (r *run) planBorders(d dice) {
	if slices.Contains(r.kinds, trace.Skew) {
		r.kinds = slices.DeleteFunc(r.kinds, func(kind string) bool { return kind == sim.PowerCut || kind == blackout })
	}
	for range d.between(0, 2) {
		order := d.Perm(len(r.site.Facilities))
		a, b := r.sim.Pick(r.site.Facilities[order[0]].Group, trace.AllReplicas), r.sim.Pick(r.site.Facilities[order[1]].Group, trace.AllReplicas)
		seconds, bothWays := pick(d, d.seconds(0.1, 5), d.seconds(5, 45)), d.chance(0.6)
		r.aim(sim.Steps, func(sim.Sighting) {
			r.sim.Sever(a, b, seconds)
			if bothWays {
				r.sim.Sever(b, a, seconds)
			}
		})
	}
}

// someParent returns the target of a fault.
func (r *run) someParent(d dice) string {
	if !r.hasFacilities() {
		return trace.Parent
	}
	return pick(d, r.site.Facilities...).Name
}

// keepAtHome drops the pieces that are not at the first one's facility, since nobody can book a partner's cluster.
func (r *run) keepAtHome(job *trace.Line) {
	home := job.Facility(r.site)
	job.Pieces = slices.DeleteFunc(job.Pieces, func(piece trace.Piece) bool { return r.site.FacilityOf(r.site.Cluster(piece.Cluster).Group) != home })
}
