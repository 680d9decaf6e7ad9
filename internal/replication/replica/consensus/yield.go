package consensus

// Yield is Resign, if the other replicas could go on without this one.
func (n *Node) Yield(reason string) {
	if n.replaceable(anySpeed) {
		n.Resign(reason)
	}
}
