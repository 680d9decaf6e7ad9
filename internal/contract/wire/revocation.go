package wire

// HoldsUpTo returns the generation of the latest of its user's revocations that holds their jobs, or 0.
// One from before format 9 does not say, and is taken to.
func (r *Revocation) HoldsUpTo() uint64 {
	if r == nil || r.Holds == nil {
		return r.GetGeneration()
	}
	return *r.Holds
}
