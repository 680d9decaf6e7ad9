package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
	"tutti/internal/lab/slurmsim"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

// A slurmCluster is one that keeps its own Slurm, in a trace. Ordinary jobs go straight to that.
type slurmCluster struct {
	*slurmsim.Cluster
	sim   *Sim
	group int
	// jobs has the ordinary ones, in the order of their numbers.
	jobs []*slurmJob
}

// A groupClock is the wall clock of a group's facility.
type groupClock struct {
	sim   *Sim
	ahead time.Duration
}

func (c groupClock) Now() core.Time                      { return c.sim.now.Add(c.ahead) }
func (c groupClock) After(d time.Duration, event func()) { c.sim.at(c.sim.now.Add(d), event) }

// newPilots returns what runs the pilots of a group's Slurm, with the clock for that Slurm.
func (s *Sim) newPilots(group int, random *rand.Rand) *slurmsim.Pilots {
	f := s.facilities.Of(group)
	return &slurmsim.Pilots{
		Clock: groupClock{s, f.Ahead}, Random: random, Replicas: len(s.site.Replicas(group)),
		Witness: func(w *wire.Witness) {
			w.At, w.Group = w.At-int64(f.Ahead), int32(f.Local(group))
			s.witness(f.Witness(w))
		},
		Call: func(replica int, call *wire.PilotCall, done func(proto.Message, error)) {
			if s.full != nil {
				s.CallReplica(core.Addr{Peer: core.Peer{Group: group}, Replica: replica}, "", call, done)
			} else {
				s.delay(directLatency, func() { s.backend.call(group, "", call, done) })
			}
		},
	}
}

// startSlurms makes one for each slurm.conf. The site file's accounts stand for its database.
func (s *Sim) startSlurms() {
	s.slurms = make([]*slurmCluster, s.site.Groups())
	for _, cluster := range s.site.Clusters {
		conf := s.options.SlurmSite.Confs[cluster.Group]
		if conf == nil {
			continue
		}
		// Each has dice of its own, so that it behaves alike with and without workflows.
		dice := rand.New(rand.NewPCG(s.options.Seed, uint64(cluster.Group)))
		pilots := s.newPilots(cluster.Group, dice)
		c := slurmsim.New(slurmsim.Config{
			Name: cluster.Name, Conf: conf, Clock: pilots.Clock, Seed: dice.Uint64(), NeverCrashes: true, Pilot: pilots.Program, GuardsGiveUp: pilots.GuardsGiveUp,
		})
		c.AddAccounts(s.site.Accounts)
		for _, line := range s.trace.Lines {
			if line.Kind() == trace.KindJob {
				c.Expect(line.User, line.Account)
			}
		}
		// A site with no use for a bridge stands for one that has none.
		c.CutOff = !s.wantsFull() && !slices.ContainsFunc(s.trace.Lines, func(l *trace.Line) bool { return l.Kind() == trace.KindJob && !forCluster(l) })
		s.slurms[cluster.Group] = &slurmCluster{Cluster: c, sim: s, group: cluster.Group}
	}
}

// slurmOf returns a group's, or nil.
func (s *Sim) slurmOf(group int) *slurmCluster {
	if group >= len(s.slurms) {
		return nil
	}
	return s.slurms[group]
}

// A patientEnv has a bridge wait for as long as its commands take, even while the backlog takes no time.
type patientEnv struct {
	core.SchedulerEnv
	slurm *slurmCluster
}

func (e patientEnv) Background(work, done func()) {
	e.SchedulerEnv.Background(work, func() {
		took := max(0, e.slurm.AnsweredAt().Sub(e.slurm.Clock.Now()))
		e.slurm.sim.at(e.slurm.sim.now.Add(took), func() { e.SchedulerEnv.Background(func() {}, done) })
	})
}

// slurmFigures returns them by cluster, with nil for one of Tutti's own.
func (s *Sim) slurmFigures() []*record.Slurm {
	all := make([]*record.Slurm, len(s.site.Clusters))
	for i, cluster := range s.site.Clusters {
		if c := s.slurmOf(cluster.Group); c != nil {
			all[i] = new(record.Slurm(c.Stats))
		}
	}
	return all
}

// CheckSlurmLines refuses a trace that asks of a cluster's own Slurm what the model of it lacks.
func CheckSlurmLines(s *site.Site, t *trace.Trace) error {
	nodes, jobs := map[string]bool{}, map[string]bool{}
	for _, cluster := range s.Clusters {
		for _, node := range cluster.Nodes {
			nodes[node.Name] = cluster.Slurm != nil
		}
	}
	for _, l := range t.Lines {
		lists := []string{l.NodeSick, l.Prolog, l.Hosts()}
		if l.How != "" {
			lists = append(lists, l.NodeDown)
		}
		for _, list := range lists {
			names, _ := hostlist.Expand(list) // The trace has been checked.
			if i := slices.IndexFunc(names, func(name string) bool { return nodes[name] }); i >= 0 {
				return fmt.Errorf("the line at %g s names %s, and a simulated Slurm's nodes can only fail, with a node_down that has no \"how\"", l.At, names[i])
			}
		}
		own := l.Kind() == trace.KindJob && forCluster(l) && s.Cluster(l.Pieces[0].Cluster).Slurm != nil
		if own {
			jobs[l.ID] = true
		}
		if own && (l.Tasks > 0 || l.Held != nil || l.Preemptible || l.Deadline != nil || len(l.After()) > 0) || jobs[l.Update] || slices.ContainsFunc(l.After(), func(id string) bool { return jobs[id] }) {
			return fmt.Errorf("the line of %q cannot be played: an ordinary job of a simulated Slurm has no array, dependency, deadline, hold, preemption or update", l.ID+l.Update)
		}
	}
	return nil
}
