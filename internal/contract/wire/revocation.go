package wire

// The high half of a generation counts revocations. For a user, the low half is the high half of the latest revocation that
// holds their jobs, or KeepsJobs if none has. So the format and its signature are those that earlier releases read.

// KeepsJobs is below the high half of any revocation.
const KeepsJobs = 1

const generationHalf = 32

// SaysIfHeld reports whether a user's revocation, which may be nil, is from format 9 or later.
func (r *Revocation) SaysIfHeld() bool {
	return uint32(r.GetGeneration()) != 0 && r.GetGeneration()>>generationHalf != 0
}

// HoldsUpTo returns the high half of the latest of its user's revocations that holds their jobs, or 0. One that does not say is taken to.
func (r *Revocation) HoldsUpTo() uint64 {
	if !r.SaysIfHeld() {
		return r.GetGeneration() >> generationHalf
	} else if low := uint64(uint32(r.Generation)); low != KeepsJobs {
		return low
	}
	return 0
}
