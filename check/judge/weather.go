package judge

import (
	"cmp"
	"slices"
	"strings"

	"tutti/check/record"
)

// recovery is how long a fault's effects may outlast it: an election, and new connections.
const recovery = 3

// A condition is something that faults did to a group or an agent.
type condition int

const (
	// out is a group without a majority, or an agent that a majority of its replicas cannot hear.
	out condition = iota
	// apart is a cluster whose majority cannot reach the parent's.
	apart
	// frayed is an agent or a cluster that a working replica cannot reach, though others may. It excuses late news, and no lost start.
	frayed
	// sluggish is a group that has a slow disk, or a working replica that clients cannot reach.
	sluggish
	// lost is an agent whose scripts were killed, or which forgot them.
	lost
	// frozen is an agent whose scripts were paused with it.
	frozen
	// unnoted is an agent whose scripts' notes are gone.
	unnoted
	// touched is a group with any fault.
	touched
	// shaken is a group that may have had no leader.
	shaken
	// unruled is a bridged cluster whose controller is down or out of reach.
	unruled
	// surelyOut is a group that certainly had no majority, and surelyApart a cluster that the parent certainly could not reach.
	surelyOut
	surelyApart
	// surelySilent is an agent that no replica can have heard.
	surelySilent
)

type subject struct {
	condition
	name string
}

// weather says when each condition held. All but the sure ones include the time to recover.
type weather struct {
	record.Layout
	when   map[subject]spans
	agents map[string][]string
	faults []record.Fault
}

// during joins the times at which any of the named had a condition.
func (w *weather) during(c condition, names ...string) spans {
	var sets []spans
	for _, name := range names {
		sets = append(sets, w.when[subject{c, name}])
	}
	return union(sets...)
}

func (w *weather) agentsOf(clusters []string) (all []string) {
	for _, cluster := range clusters {
		all = append(all, w.agents[cluster]...)
	}
	return all
}

func (w *weather) note(holds bool, c condition, name string, s span) {
	if key := (subject{c, name}); holds {
		w.when[key] = union(w.when[key], spans{s})
	}
}

func newWeather(layout record.Layout, faults []record.Fault) *weather {
	w := &weather{Layout: layout, when: map[subject]spans{}, agents: map[string][]string{}, faults: faults}
	for _, cluster := range w.Schedulers()[1:] {
		w.agents[cluster] = w.Agents(cluster)
	}
	var sure []record.Fault
	for _, fault := range faults {
		w.noteOwn(fault)
		fault.From, fault.To = fault.From+lag(fault), fault.To-lag(fault)
		sure = append(sure, fault)
	}
	for s, m := range moments(faults, true) {
		w.noteShared(span{s.from, s.to + recovery}, m)
	}
	for s, m := range moments(sure, false) {
		for _, group := range w.Schedulers() {
			w.note(len(m.working(group)) == 0, surelyOut, group, s)
			w.note(m.hearers(m.running(group), m.running(record.Parent), 1) == 0 || len(m.working(group)) == 0, surelyApart, group, s)
			for _, agent := range w.agents[group] {
				w.note(m.down[agent] || m.hearers(record.Replicas(group), []string{agent}, 1) == 0, surelySilent, agent, s)
			}
		}
	}
	return w
}

func groupOf(proc string) string {
	group, _, _ := strings.Cut(proc, "-")
	return group
}

// onsets gives the times at which some agents had only just failed. One that has long been away is no excuse.
func (w *weather) onsets(agents ...string) spans {
	sets := []spans{w.during(lost, agents...)}
	for _, agent := range agents {
		sets = append(sets, w.during(out, agent).onsets(notice+recovery))
		// One that has returned may fail anew within its time to recover.
		sets = append(sets, w.during(surelySilent, agent).onsets(notice+recovery))
	}
	for _, fault := range w.faults {
		if fault.Kind == record.Slow && strikes(fault, agents) {
			sets = append(sets, spans{{fault.From, fault.To + recovery}})
		}
	}
	return union(sets...)
}

func lag(fault record.Fault) float64 { return cmp.Or(fault.Lag, 2) }

// noteOwn notes what one fault does by itself.
func (w *weather) noteOwn(fault record.Fault) {
	s := span{fault.From, fault.To + recovery}
	for _, proc := range slices.Concat(fault.Procs, fault.Others) {
		group, role, _ := strings.Cut(proc, "-")
		if strings.HasPrefix(role, "slurm") {
			w.note(proc == record.Controller, unruled, group, s)
			w.note(true, out, proc, s)
			continue
		}
		if !strings.HasPrefix(role, "agent") {
			w.note(true, touched, group, s)
			w.note(slices.Contains(fault.Procs, proc) && fault.Kind != record.Clock, shaken, group, s)
			w.note(fault.Kind == record.Slow, sluggish, group, s)
			continue
		}
		if !slices.Contains(w.agents[group], proc) {
			w.agents[group] = append(w.agents[group], proc)
		}
		w.note(fault.Kind == record.Slow, out, proc, s)
		w.note(fault.Kind == record.Freeze, frozen, proc, s)
		w.note(fault.NotesLost, unnoted, proc, span{0, fault.To})
		switch fault.Kind {
		case record.Power, record.Die, record.Destroy, record.Watchdog:
			w.note(true, lost, proc, span{s.from, min(s.to, s.from+notice)})
		case record.Wipe, record.Rollback: // The agent offers no node until its old scripts have had their grace.
			w.note(true, lost, proc, span{s.from, s.to + grace})
		}
	}
}

// noteShared notes what the faults of one moment do together.
func (w *weather) noteShared(s span, m moment) {
	parent := m.working(record.Parent)
	for _, group := range w.Schedulers() {
		working := m.working(group)
		w.note(len(working) == 0, out, group, s)
		w.note(m.hearers(working, []string{record.Clients}, 1) < len(working), sluggish, group, s)
		if group == record.Parent {
			continue
		}
		w.note(m.hearers(working, parent, 1) < 2 || m.hearers(parent, working, 1) < 2, apart, group, s)
		w.note(m.hearers(working, parent, len(parent)) < len(working), frayed, group, s)
		for _, agent := range w.agents[group] {
			hearers := m.hearers(working, []string{agent}, 1)
			w.note(m.down[agent] || hearers < min(2, len(working)), out, agent, s)
			w.note(hearers < len(working) && hearers >= min(2, len(working)), frayed, agent, s)
		}
	}
}

// between gives the times at which no word could pass between two agents' machines.
func (w *weather) between(a, b string) (all spans) {
	for _, fault := range w.faults {
		machine := fault.Kind == record.Power || fault.Kind == record.Die || fault.Kind == record.Destroy || fault.Kind == record.Freeze
		if severs(fault, a, b) || machine && (slices.Contains(fault.Procs, a) || slices.Contains(fault.Procs, b)) {
			all = append(all, span{fault.From, fault.To + recovery})
		}
	}
	return union(all)
}
