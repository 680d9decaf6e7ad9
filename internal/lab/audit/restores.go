package audit

import (
	"slices"

	"tutti/internal/lab/record"
)

// voidedByRestore reports whether one of some groups lost its disks while a promise stood, from one time until another.
func (h *history) voidedByRestore(from, until float64, groups []string) bool {
	return slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
		return f.Backup != nil && slices.Contains(groups, f.Target) && from <= f.At && f.At <= until
	})
}

// forgot reports whether a cluster has, by some time, been restored from a backup that lacks the end of an earlier attempt.
func (h *history) forgot(cluster string, a *attempt, by float64) bool {
	return slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
		return f.Backup != nil && f.Target == cluster && *f.Backup <= a.lastEnd+lag && a.firstStart <= f.At+lag && f.At <= by
	})
}
