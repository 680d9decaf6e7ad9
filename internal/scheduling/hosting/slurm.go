package hosting

import (
	"slices"
	"strings"

	"tutti/internal/scheduling/jobspec"
)

// misfits begin a bridge's refusals that speak only of the part, and of the nodes that are offered.
var misfits = []string{"it asks for ", "pieces ", "no node of ", "its time limit ", "the partition takes ", "Slurm's switches "}

// withoutPartition removes the one name that those may have.
func withoutPartition(misfit string) string {
	before, after, _ := strings.Cut(misfit, "'s partition ")
	_, after, _ = strings.Cut(after, " ")
	return strings.TrimSpace(before + " " + after)
}

// slurmsRefusal returns a bridge's in words for a home. Slurm's own name partitions, accounts and QOSes, count others' jobs, and may be a plug-in's.
func (l *link) slurmsRefusal(reason string) string {
	switch {
	case slices.ContainsFunc(misfits, func(words string) bool { return strings.HasPrefix(reason, words) }), reason == jobspec.NoUrgency(l.cluster).Error():
		return withoutPartition(reason)
	case strings.HasPrefix(reason, "Slurm's limit "):
		return "it would pass the limit " + strings.Fields(reason)[2] + " that Slurm has for your account there"
	}
	return "its Slurm takes no such job from your account there"
}

// namesOwnJob reports whether the "job N" that follows some text is the piece's own in Slurm.
func namesOwnJob(before string) bool {
	return strings.HasSuffix(" "+strings.TrimSuffix(before, "Slurm "), " its ")
}
