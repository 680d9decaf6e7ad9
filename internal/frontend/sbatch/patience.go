package sbatch

import (
	"cmp"
	"errors"
	"strconv"
	"time"
)

// ParsePatience reads the value of --immediate. As in Slurm, none means a second, and zero sets no bound.
func ParsePatience(text string) (time.Duration, error) {
	seconds, err := strconv.ParseUint(cmp.Or(text, "1"), 10, 20)
	if err != nil {
		return 0, errors.New("give a number of seconds")
	}
	return time.Duration(seconds) * time.Second, nil
}
