package replica

// Compacting lets a test wait for the only work that a replica does in real time.
func (r *Replica) Compacting() bool { return r.store.Compacting() }
