package jobspec

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/text/units"
)

// SlurmWords returns the settings of an option that only a cluster's own Slurm reads, as key=value.
func SlurmWords(option *tuttiv1.Piece) (words []string) {
	for _, pair := range [][2]string{{"account", option.Account}, {"partition", option.Partition}, {"qos", option.Qos}} {
		if pair[1] != "" {
			words = append(words, pair[0]+"="+pair[1])
		}
	}
	return words
}

// leastMaxIdle leaves a pilot time to agree a start with its partners.
const leastMaxIdle = time.Minute

func checkMaxIdle(spec *tuttiv1.JobSpec, most time.Duration) error {
	if spec.MaxIdle != 0 && !within(spec.MaxIdle, leastMaxIdle.Seconds(), most.Seconds()) {
		return fmt.Errorf("max_idle must be from %s to %s on this site, not %.12g seconds", units.FormatDuration(leastMaxIdle), units.FormatDuration(most), spec.MaxIdle)
	}
	return nil
}

// checkSlurmWords refuses those that are malformed, or that would be ignored.
func checkSlurmWords(c *site.Cluster, option *tuttiv1.Piece) error {
	err := cmp.Or(checkWord("the account", option.Account), checkWord("the partition", option.Partition), checkWord("the QOS", option.Qos))
	switch {
	case err != nil:
		return err
	case strings.Contains(option.Account+option.Partition+option.Qos, ","):
		return fmt.Errorf("a piece has one account, partition and QOS: give it an alternative for each other, and not %.80q", strings.Join(SlurmWords(option), " "))
	case c.Slurm != nil:
		return nil
	case option.Partition+option.Qos != "":
		return fmt.Errorf("%s is run by Tutti, and has no partition or QOS: choose its nodes by features", c.Name)
	case option.Account != "":
		return fmt.Errorf("%s is run by Tutti, and charges the whole job's account: give the account there, and not for the piece", c.Name)
	}
	return nil
}
