package site

import "tutti/api/tuttiv1"

// A NodeState is the one word about a node that an operator most needs.
type NodeState int

// The states are in the order of a listing.
const (
	Down NodeState = iota
	Unknown
	Draining
	Drained
	Busy
	InMaintenance
	Idle
)

func (s NodeState) String() string {
	return [...]string{"down", "unknown", "draining", "drained", "busy", "maintenance", "idle"}[s]
}

// StateOf gives the state of some nodes. A node is often taken out of service in order
// to be switched off, so a drain or a window counts for more than being down.
func StateOf(s *tuttiv1.NodeSet) NodeState {
	switch {
	case s.Drained && s.Busy:
		return Draining
	case s.Drained:
		return Drained
	case s.Window != "" && !s.Busy:
		return InMaintenance
	case s.Unknown:
		return Unknown
	case s.Down:
		return Down
	case s.Busy:
		return Busy
	}
	return Idle
}
