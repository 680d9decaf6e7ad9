package jobspec

import "tutti/internal/contract/core"

// A script can hand its job's id to a real Slurm, and a user can hand Slurm's to Tutti. Neither may name a job there.
const (
	// FirstLongNumber makes ids of over a thousand million. Slurm's end at slurmsIDs, and
	// in a federation each of its first 13 clusters has a further such range below this.
	FirstLongNumber = 1_000_001
	slurmsIDs       = 1 << 26
	// idRound is where Slurm's commands begin again, since they keep only 32 bits of an id.
	idRound = 1 << 32
)

// LikeSlurms reports whether a real Slurm could take an id for one of its own.
func LikeSlurms(id uint64) bool {
	return id < core.JobID(0, FirstLongNumber) || id%idRound < slurmsIDs
}

// UnlikeSlurms returns the least job number, from some on, that begins so many in a row whose ids are unlike Slurm's in every group.
func UnlikeSlurms(from, count uint64) uint64 {
	from = max(from, FirstLongNumber)
	lastID := core.JobID(core.MaxGroups-1, from+count-1)
	return max(from, (lastID/idRound*idRound+slurmsIDs)/core.MaxGroups+1)
}

// squeezed moves each of a round's numbers up, in proportion, into the part of the round that is unlike Slurm's.
func squeezed(number uint64) uint64 {
	rest := idRound - core.JobID(0, number)%idRound
	return number + rest/(idRound/slurmsIDs)/core.MaxGroups
}

// skippedBetween returns how many numbers lie in the ranges like Slurm's that begin between two.
func skippedBetween(low, high uint64) uint64 {
	return (core.JobID(0, high)/idRound - core.JobID(0, low)/idRound) * (slurmsIDs / core.MaxGroups)
}
