package consensus

import (
	"slices"

	"tutti/internal/contract/wire"
)

// A replica that recovers needs the report of every other that may have relied on its word. Its own disk may be old,
// so it learns who those are from the reports themselves. They are the voters of the newest members that anyone knows
// to be committed, and of every change after those, since a leader that committed one may have forgotten it.
// A later change would have needed one of those voters, whose report would show it.

// agreedMembers returns the newest members that this replica or any report knows to be committed, or nil.
func (n *Node) agreedMembers() *wire.Members {
	newest := n.store.CommittedMembers()
	for _, report := range n.recovery.reports {
		if members := report.GetMembers(); members != nil && (newest == nil || before(newest.Since, members.Since)) {
			newest = members
		}
	}
	return newest
}

// possibleVoters lists the replicas that have a vote, or may have been given one.
func (n *Node) possibleVoters() []uint64 {
	agreed := n.agreedMembers()
	ids := slices.Concat(agreed.GetVoters(), agreed.GetOutgoing())
	add := func(latest *wire.Members) {
		if before(agreed.GetSince(), latest.GetSince()) {
			ids = append(ids, latest.Voters...)
		}
	}
	add(n.store.LatestMembers())
	for _, report := range n.recovery.reports {
		add(report.GetLatestMembers())
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// alone reports whether no other replica is known to have a vote.
func (n *Node) alone() bool {
	return !slices.ContainsFunc(n.possibleVoters(), func(id uint64) bool { return id != n.id })
}

// unreported lists the replicas whose reports are still needed.
func (n *Node) unreported() []uint64 {
	ids := n.possibleVoters()
	if n.alone() {
		// Then nobody would have seen the group grow.
		for _, p := range n.peers {
			ids = append(ids, p.id)
		}
	}
	return slices.DeleteFunc(ids, func(id uint64) bool { return id == n.id || n.recovery.report(id) != nil })
}

// report returns nil for a replica that has made none, or that is not in the site file.
func (r *recovery) report(id uint64) *wire.RecoveryReport {
	if id >= uint64(len(r.reports)) {
		return nil
	}
	return r.reports[id]
}

// floor returns the best log that a voter has reported. A replica that knows itself to be demoted cannot campaign,
// so nobody must wait for its log. Nor has its word counted for any entry that the voters do not have.
func (r *recovery) floor() (best *wire.LogPosition) {
	for id, report := range r.reports {
		if members := report.GetMembers(); (members == nil || members.Has(uint64(id))) && before(best, report.GetLast()) {
			best = report.Last
		}
	}
	return best
}

// othersRemember reports whether every quorum has a replica that has reported whole data, so that the best log has
// every committed entry. That log may still be this replica's, and then no other could be elected.
func (n *Node) othersRemember() bool {
	agreed := n.agreedMembers()
	return agreed != nil && !agreed.Quorum(func(id uint64) bool {
		report := n.recovery.report(id)
		return report == nil || report.Forgot
	})
}
