package sbatch

import (
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"

	"tutti/internal/contract/core"
	"tutti/internal/text/units"
)

// lastDigits matches the usual ways of cutting a job's id down to a port or a seed: a remainder, the shell's substring, Python's slice, and tail.
var lastDigits = regexp.MustCompile(`SLURM_(?:ARRAY_)?JOB_?ID[}"')\]]*\s*(?:\\?%\s*(\d+)|(?::\s+|:\(|\[)-(\d)|\|\s*tail\s+-c\s*(\d))`)

// doubtIDs warns of each line that takes the end of a job's id. That is its scheduler's number, where in Slurm it counts the jobs.
func (r *reader) doubtIDs(name, script string) {
	number := 0
	for line := range strings.Lines(script) {
		number++
		if !strings.Contains(line, "SLURM_") || strings.HasPrefix(strings.TrimSpace(line), "#") {
			continue
		}
		found := lastDigits.FindStringSubmatch(line)
		if found == nil {
			continue
		}
		values, _ := strconv.ParseInt(found[1], 10, 32) // It is zero for the other forms.
		if digits, err := strconv.Atoi(found[2] + found[3]); err == nil {
			values = int64(math.Pow10(digits))
		}
		if fewer := new(big.Int).GCD(nil, nil, big.NewInt(values), big.NewInt(core.MaxGroups)).Int64(); values > 0 && fewer > 1 {
			r.warn(fmt.Sprint(name, ":", number), "SLURM_JOB_ID goes up by %d on a cluster, so this gives all its jobs only %s; "+
				"take a port from TUTTI_PORT, or first divide the id by %[1]d", core.MaxGroups, units.Count(int(values/fewer), "value"))
		}
	}
}
