package judge

import (
	"cmp"
	"slices"
)

// A span is a stretch of time.
type span struct{ from, to float64 }

// spans are in order, and do not overlap.
type spans []span

// union joins sets of spans.
func union(sets ...spans) (joined spans) {
	all := slices.Concat(sets...)
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, s := range all {
		if last := len(joined) - 1; last >= 0 && s.from <= joined[last].to {
			joined[last].to = max(joined[last].to, s.to)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// during keeps what the spans have in common with others.
func (ss spans) during(others spans) (common spans) {
	for _, s := range ss {
		for _, other := range others {
			if both := (span{max(s.from, other.from), min(s.to, other.to)}); both.from < both.to {
				common = append(common, both)
			}
		}
	}
	return common
}

// touch reports whether any span has a moment between from and to.
func (ss spans) touch(from, to float64) bool {
	return slices.ContainsFunc(ss, func(s span) bool { return s.from <= to && s.to >= from })
}

// cover reports whether one span has all the time between from and to.
func (ss spans) cover(from, to float64) bool {
	return slices.ContainsFunc(ss, func(s span) bool { return s.from <= from && s.to >= to })
}

// within adds up the seconds that the spans have of another.
func (ss spans) within(outer span) (seconds float64) {
	for _, s := range ss {
		seconds += max(0, min(s.to, outer.to)-max(s.from, outer.from))
	}
	return seconds
}

// longer keeps the spans of at least some seconds.
func (ss spans) longer(seconds float64) spans {
	return slices.DeleteFunc(slices.Clone(ss), func(s span) bool { return s.to-s.from < seconds })
}

// onsets keeps the first seconds of each span.
func (ss spans) onsets(seconds float64) (cut spans) {
	for _, s := range ss {
		cut = append(cut, span{s.from, min(s.to, s.from+seconds)})
	}
	return cut
}

// deadline is when something is due that takes some seconds from at, unless a span comes in its way. Then it is due at that span's end.
func (ss spans) deadline(at, seconds float64) float64 {
	due := at + seconds
	for _, s := range ss {
		if s.from < due {
			due = max(due, s.to)
		}
	}
	return due
}

// passed is when word from at can have passed, if the spans stop it. Their ends allow for recovery, so passed+n is n seconds after a heal.
func (ss spans) passed(at float64) float64 { return ss.deadline(at, recovery) - recovery }
