// Package wire has the messages that pass between processes. Nearly all of it is generated from proto/tutti/wire.
package wire

import "slices"

// Has reports whether a replica has a vote, before or after any change that is under way.
func (m *Members) Has(id uint64) bool {
	return slices.Contains(m.GetVoters(), id) || slices.Contains(m.GetOutgoing(), id)
}

// Changing reports whether the members are a joint configuration.
func (m *Members) Changing() bool { return len(m.GetOutgoing()) > 0 }

// Lone reports whether one replica decides by itself.
func (m *Members) Lone() bool { return len(m.GetVoters()) == 1 && !m.Changing() }

// Quorum reports whether the replicas that pass a test can elect a leader and commit.
func (m *Members) Quorum(test func(id uint64) bool) bool {
	most := func(ids []uint64) bool {
		count := 0
		for _, id := range ids {
			if test(id) {
				count++
			}
		}
		return count > len(ids)/2
	}
	return most(m.GetVoters()) && (!m.Changing() || most(m.Outgoing))
}
