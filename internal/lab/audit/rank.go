package audit

import (
	"fmt"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan/reference"
)

// A branch is an account or user in the tree of owners.
type branch struct {
	last  *wire.Pass_Entry // the latest entry below it
	below map[string]*branch
}

// inRankOrder compares each entry with the one before it in each account above
// it, and in its owner's own queue. An entry's standing counts all entries before
// it, so only such neighbours compare fairly: nothing between them has been
// charged to the branches on which they part.
func inRankOrder(pass *wire.Pass) error {
	root := &branch{}
	for _, e := range pass.Entries {
		if e.Spared && !e.Part && e.NotBefore <= pass.Now && reference.Spare(needsOf(e), pass.Capacity) >= 0 {
			return fmt.Errorf("job %d is not counted against its owner, though it only waits for its turn", e.Job)
		}
		at := root
		for level := 0; ; level++ {
			if at.last != nil {
				if why := misranked(at.last, e, level); why != "" {
					return fmt.Errorf("job %d ranks before job %d, %s", at.last.Job, e.Job, why)
				}
			}
			at.last = e
			if level == len(e.Owner) {
				break
			}
			if at.below == nil {
				at.below = map[string]*branch{}
			}
			if at.below[e.Owner[level]] == nil {
				at.below[e.Owner[level]] = &branch{}
			}
			at = at.below[e.Owner[level]]
		}
	}
	return nil
}

// misranked says why a cannot come just before b, among the entries whose owners
// agree above a level, or returns "".
func misranked(a, b *wire.Pass_Entry, level int) string {
	const earlier = "which was submitted earlier"
	switch {
	case a.Priority < b.Priority:
		return "which has a higher priority"
	case level >= len(a.Owner) || level >= len(b.Owner):
		if len(a.Owner) == len(b.Owner) && a.Priority == b.Priority && a.Submitted > b.Submitted {
			return earlier
		}
	case a.Owner[level] == b.Owner[level]:
		if a.Standing[level] > b.Standing[level] || a.Standing[level] == b.Standing[level] && !a.Spared {
			return "but is not counted against their owner"
		}
	case a.Priority > b.Priority:
	case a.Standing[level] > b.Standing[level]:
		return "whose owner has used less of their share"
	case a.Standing[level] == b.Standing[level] && a.Submitted > b.Submitted:
		return earlier
	}
	return ""
}
