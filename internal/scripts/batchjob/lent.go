package batchjob

import (
	"fmt"
	"hash/fnv"
	"os"
	"slices"
	"strings"
)

// A centre's sbatch may need the variables of its user's profile, and a job inherits those. A pilot takes all of its own for
// Slurm's word, which overrides the script's. So it first forgets the ones that were only lent, unless the node has changed them.

// PlainPath is a pilot's PATH.
const PlainPath = "/usr/local/bin:/usr/bin:/bin"

const lentName = "TUTTI_LENT"

func digestOf(entry string) string {
	sum := fnv.New64a()
	sum.Write([]byte(entry))
	return fmt.Sprintf("%x", sum.Sum64())
}

// Lend returns some variables for sbatch, with one more that lists them.
func Lend(env []string) []string {
	var digests []string
	for _, entry := range env {
		digests = append(digests, digestOf(entry))
	}
	return append(slices.Clip(env), lentName+"="+strings.Join(digests, ","))
}

func forgetLent() {
	digests := strings.Split(os.Getenv(lentName), ",")
	for _, entry := range os.Environ() {
		if name, _, _ := strings.Cut(entry, "="); name == lentName || slices.Contains(digests, digestOf(entry)) {
			_ = os.Unsetenv(name) // It cannot fail.
		}
	}
	if os.Getenv("PATH") == "" {
		_ = os.Setenv("PATH", PlainPath) // It has no NUL.
	}
}
