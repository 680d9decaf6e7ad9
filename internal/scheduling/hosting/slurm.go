package hosting

import (
	"regexp"
	"strings"

	"tutti/internal/scheduling/jobspec"
)

var (
	// misfit matches a bridge's refusals that speak only of the part, and of the nodes that are offered.
	misfit = regexp.MustCompile(`^(it asks for|pieces [\d, ]+ together|no node of|its time limit|the partition takes|Slurm's switches) `)
	// partitionName matches the one name that those may have.
	partitionName = regexp.MustCompile(`'s partition \S+`)
)

// slurmsRefusal returns a bridge's in words for a home. Slurm's own name partitions, accounts and QOSes, count others' jobs, and may be a plug-in's.
func (l *link) slurmsRefusal(reason string) string {
	switch {
	case misfit.MatchString(reason), reason == jobspec.NoUrgency(l.cluster).Error():
		return partitionName.ReplaceAllString(reason, "")
	case strings.HasPrefix(reason, "Slurm's limit "):
		return "it would pass the limit " + strings.Fields(reason)[2] + " that Slurm has for your account there"
	}
	return "its Slurm takes no such job from your account there"
}

// namesOwnJob reports whether the "job N" that follows some text is the piece's own in Slurm.
func namesOwnJob(before string) bool {
	return strings.HasSuffix(" "+strings.TrimSuffix(before, "Slurm "), " its ")
}
