package sbatch

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"time"
)

// sallocOptions are those that sbatch lacks.
var sallocOptions = []option{
	{name: "bell", ignored: "Tutti rings no bell"},
	{name: "immediate", short: 'I', takes: optional},
	{name: "kill-command", short: 'K', takes: optional, ignored: "the command always ends with its job"},
	{name: "no-bell"},
	{name: "no-shell", refused: "the job ends with salloc; use sbatch --wrap 'sleep infinity', and srun --jobid"},
	{name: "x11", refused: "Tutti forwards no display"},
}

// sallocs returns one of those, if the job is interactive, or nil.
func (r *reader) sallocs(match func(option) bool) *option {
	if i := slices.IndexFunc(sallocOptions, match); i >= 0 && r.Interactive != "" {
		return &sallocOptions[i]
	}
	return nil
}

func (r *reader) patience(whole part) time.Duration {
	if !whole.has("immediate") {
		return 0
	}
	patience, err := ParsePatience(whole["immediate"].value)
	if err != nil {
		r.reject(whole["immediate"], "%w", err)
	}
	return patience
}

// ParsePatience reads the value of --immediate. None means a second, and zero sets no bound.
func ParsePatience(text string) (time.Duration, error) {
	seconds, err := strconv.ParseUint(cmp.Or(text, "1"), 10, 20)
	if err != nil {
		return 0, errors.New("give a number of seconds")
	}
	return time.Duration(seconds) * time.Second, nil
}
