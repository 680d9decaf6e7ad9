package parent

import "tutti/internal/core"

// naiveRetries counts the refusals that asking for earliest starts alone would
// meet, if no plan changed meanwhile. It ends at the same start.
func naiveRetries(bids []bid, from core.Time) (retries int32) {
	for first := true; ; first = false {
		latest := from
		for i := range bids {
			earliest, _ := firstCommonStart(bids[i:i+1], from)
			latest = max(latest, earliest)
		}
		if !first {
			if latest == from {
				return retries
			}
			retries++
		}
		from = latest
	}
}
