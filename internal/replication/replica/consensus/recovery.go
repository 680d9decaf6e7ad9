package consensus

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

const (
	probeInterval = 100 * time.Millisecond
	// reportWrites is for how many of a disk's writes it may aim at one report.
	reportWrites = 4
	// A recovery that lasts firstComplaint is logged, and again each complaintInterval.
	firstComplaint    = 3 * time.Second
	complaintInterval = time.Minute
	termsPerSecond    = 1000
	// survivorsWait is how long an empty disk that is trusted waits for the replicas that have not reported.
	// Its vote may give up all that only they have.
	survivorsWait = 30 * time.Second
)

// recovery follows every start, because a replica cannot tell that its disk is
// old. It may have forgotten two things that others rely on:
//
//  1. A vote. The candidate saved that term before it asked. So the replica stays
//     out of Raft until every other voter has reported, takes the highest term, and
//     treats its vote in that term as spent.
//  2. An entry that it acknowledged. The leader that commits an entry has it on
//     its own disk, and had it before the acknowledgement; if this replica was
//     that leader, another has it. So the best reported log covers every such
//     entry. Until its own log is as good, the replica does not campaign, and its
//     vote counts only for a candidate whose log is.
//
// awaited.go says who the voters are. A group of five can do without one report: see absent.go.
//
// Any report made since the start will do. A shorter log replaces a longer at once, since a leader
// may report entries that it then loses in a crash. A longer one waits for a few of this disk's writes,
// since a slow disk never reaches the latest. It waits no more, or recovery would end far behind.
type recovery struct {
	nonce uint64
	// term is the one in which this replica joined.
	term uint64
	// freshTerm is set once it means to do without an absent replica. It is past any in which this one has spoken.
	freshTerm uint64
	// reach is wire.Descent's, until this replica joins.
	reach *uint64
	// superseded is set while this replica's own data is known to be from before a restore.
	superseded bool
	// descents has each replica's latest, whether or not its report counts.
	descents []descendant
	// reports is indexed by replica number.
	reports []*wire.RecoveryReport
	// reportedAt has when each one's log was that long.
	reportedAt                      []core.Time
	began, nextProbe, nextComplaint core.Time
}

func (n *Node) newRecovery() *recovery {
	if n.config.TrustDisk {
		n.config.Log.Warn("trusting this disk, as told: leave out --trust-disk at the next start, or an old disk could lose jobs")
	}
	r := &recovery{
		nonce:         n.world.Random(),
		descents:      make([]descendant, n.config.Replicas+1),
		reportedAt:    make([]core.Time, n.config.Replicas+1),
		reports:       make([]*wire.RecoveryReport, n.config.Replicas+1),
		began:         n.now(),
		nextProbe:     n.now(),
		nextComplaint: n.now().Add(firstComplaint),
	}
	if n.store.Inherited() && !n.store.Empty() && n.config.Counter.Number != nil {
		r.reach = new(Reach(n.store, n.config.Counter))
	}
	return r
}

// ErrWentBack says why a replica does not go on by itself.
var ErrWentBack = errors.New("its data lacks the last writes that it saved, so it is damaged or an old copy. Put the right data folder back, " +
	"or restore a backup. To go on without those writes, start this replica once with --trust-disk")

// forgot reports whether this replica is known to have lost some of what it saved.
func (n *Node) forgot() bool { return n.store.Empty() || n.store.WentBack() }

// abstains reports whether this replica keeps out of elections. A majority that had forgotten would lose jobs in silence.
func (n *Node) abstains() bool { return !n.config.TrustDisk && n.voteMayLose() }

// voteMayLose reports whether this replica could help to elect a leader that lacks committed entries.
func (n *Node) voteMayLose() bool {
	return n.store.WentBack() || n.store.Empty() && !n.store.Inherited() && !n.othersRemember()
}

// Recovered reports whether recovery is over.
func (n *Node) Recovered() bool { return n.recovery == nil }

// least returns the position that a log must reach to deserve this replica's vote.
func (n *Node) least() *wire.LogPosition {
	if n.recovery != nil && before(n.store.Last(), n.recovery.floor()) {
		return n.recovery.floor()
	}
	return n.store.Last()
}

// recover returns when it is next due.
func (n *Node) recover() core.Time {
	r := n.recovery
	if r == nil {
		return core.Never
	}
	if n.raft == nil && n.heardEnough() {
		n.join()
	} else if n.raft == nil {
		n.chooseFreshTerm()
	}
	if n.raft != nil && n.store.WentBack() && n.othersRemember() {
		n.store.Rejoin()
	}
	if n.raft != nil && n.caughtUp() {
		n.config.Log.Info("recovered", "index", n.store.Last().GetIndex())
		n.recovery = nil
		n.store.Vouch()
		return core.Never
	}
	if n.now() >= r.nextProbe {
		r.nextProbe = n.now().Add(probeInterval)
		for _, p := range n.peers {
			n.probe(p)
		}
	}
	if n.now() >= r.nextComplaint {
		r.nextComplaint = n.now().Add(complaintInterval)
		n.complain()
	}
	return r.nextProbe
}

// heardEnough reports whether this replica may join Raft.
func (n *Node) heardEnough() bool {
	if n.store.Uncompared() && !n.config.TrustDisk {
		return false
	}
	r := n.recovery
	heard := func(id uint64) bool { return id == n.id || r.report(id) != nil }
	trusted := n.config.TrustDisk && n.agreedMembers().Quorum(heard) && !n.awaitsSurvivors()
	return (len(n.unreported()) == 0 || trusted || r.freshTerm != 0 && n.vouchedFrom(r.freshTerm)) && !r.superseded
}

func (n *Node) awaitsSurvivors() bool {
	return n.config.TrustDisk && n.forgot() && !n.recovery.led() && n.now().Sub(n.recovery.began) < survivorsWait
}

// led reports whether a leader has reported, whose log has every committed entry.
func (r *recovery) led() bool {
	return slices.ContainsFunc(r.reports, (*wire.RecoveryReport).GetLeading)
}

// caughtUp reports whether the disk again has all that another's recovery could need.
func (n *Node) caughtUp() bool {
	return !before(n.store.SavedLast(), n.recovery.floor()) && n.store.SavedLast().GetIndex() > 0 && n.store.SavedTerm() >= n.recovery.term && !n.store.WentBack()
}

// join starts Raft in the highest reported term.
func (n *Node) join() {
	term, vote := n.store.Vote()
	var leader uint64
	for id, report := range n.recovery.reports {
		if report.GetTerm() > term {
			term, vote = report.Term, 0
		}
		if report.GetLeading() {
			leader = uint64(id)
		}
	}
	if floor := n.termFloor(); leader == 0 && floor > term {
		term, vote = floor, 0
	}
	if vote == 0 && term != 0 {
		vote = n.id
	}
	n.store.SetVote(term, vote)
	n.adoptRestore()
	n.recovery.term, n.recovery.reach = term, nil
	n.startRaft()
	if leader != 0 {
		n.hearLeader(leader, 0, false)
	} else {
		n.loseLeader()
	}
}

// termFloor is for a group that may have forgotten terms: after a restore, with most of its disks
// lost, or with only one. Agents and other schedulers ignore any term below one that they have seen.
// The date is ahead of those, and if it is not then only their sessions have to wait.
func (n *Node) termFloor() uint64 {
	restored := n.store.Restore() != 0 && n.store.Last().GetTerm() == 1
	if !restored && (!n.alone() || n.store.Empty()) && (!n.config.TrustDisk || !n.forgot()) {
		return 0
	}
	return uint64(max(0, n.world.Wall().Seconds())) * termsPerSecond
}

func (n *Node) probe(p *peer) {
	n.send(p.id, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Probe{Probe: &wire.RecoveryProbe{Nonce: n.recovery.nonce, FreshTerm: n.recovery.freshTerm}}})
}

func (n *Node) answerProbe(p *peer, probe *wire.RecoveryProbe) {
	n.reachTerm(probe.FreshTerm)
	// The store has the term and entries of every message that has been sent.
	term, _ := n.store.Vote()
	n.send(p.id, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Report{Report: &wire.RecoveryReport{
		Nonce: probe.Nonce, Term: term, Last: n.store.Last(), Leading: n.leadership != nil, Descent: n.descent(),
		Digests: n.digests, Uncompared: n.store.Uncompared(), Forgot: n.forgot(), SavedTerm: n.store.SavedTerm(),
		Members: n.store.CommittedMembers(), LatestMembers: n.store.LatestMembers(),
	}}})
	justStarted := !n.recovering(p)
	p.probed = n.now()
	switch {
	case n.raft == nil:
		if justStarted {
			n.probe(p)
		}
	case n.leadership != nil:
		// A follower that seems to have everything is sent nothing, and so could
		// not show that it has lost it.
		if n.progress(p.id).Match == n.store.Last().GetIndex() {
			n.raft.ReportUnreachable(p.id)
		}
	case n.Leader() == int(p.id):
		n.loseLeader()
	}
}

func (n *Node) takeReport(p *peer, report *wire.RecoveryReport) {
	if n.recovery != nil && report.Nonce == n.recovery.nonce {
		n.recovery.descents[p.id] = descendant{report.Descent, report.Last.GetIndex() > 0}
		earlier, age := n.recovery.reports[p.id], n.now().Sub(n.recovery.reportedAt[p.id])
		if earlier != nil && earlier.SavedTerm >= n.recovery.freshTerm && before(earlier.Last, report.Last) && age < reportWrites*max(n.disk.cost, n.writeTime()) {
			report = proto.CloneOf(report)
			report.Last = earlier.Last
		} else {
			n.recovery.reportedAt[p.id] = n.now()
		}
		n.recovery.reports[p.id] = report
		n.compare(report)
		n.weighDescents()
	}
}

func (n *Node) complain() {
	const trust = "restart this replica once with --trust-disk"
	log := n.config.Log
	switch {
	case n.recovery.superseded:
		log.Error("this replica takes no part", "error", ErrSuperseded)
	case n.Leader() != 0:
		log.Info("catching up with the leader", "leader", n.Leader())
	case n.raft == nil && n.awaitsSurvivors():
		log.Warn("this replica will soon go on without those that have not answered, and jobs that only they have will be lost",
			"missing", n.unreported(), "wait", survivorsWait)
	case n.raft == nil && n.store.Uncompared() && len(n.unreported()) == 0:
		log.Error("no other replica has had the rows that this one has, so its data or theirs may be damaged. " +
			"To go on from this one's, empty the others' data folders, start them with --trust-disk, and " + trust)
	case n.raft == nil:
		log.Warn("this replica cannot tell whether its disk is old until every other replica that has a vote answers. "+
			"Start the missing ones, on an empty disk if need be. If you cannot, and this disk was "+
			"never replaced or restored, "+trust, "missing", n.unreported())
	case n.store.WentBack():
		log.Error("this replica needs a leader to catch up with, and there is none", "error", ErrWentBack)
	case n.store.Empty():
		log.Warn("this replica's folder is empty, and there is no leader to fill it. Check that the right disk " +
			"is mounted. If most of the group's disks are lost, then to go on from what is left, " + trust)
	default:
		log.Warn("this replica's log is behind another's, and there is no leader. Start any replica that is down. " +
			"If you cannot, and this disk was never replaced or restored, " + trust)
	}
}
