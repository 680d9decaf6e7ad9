package jobspec

import (
	"time"

	"tutti/internal/contract/core"
)

// After a restore, nothing but the clock may be left to say which job numbers were given
// out. So each number has a time before which no scheduler gives it out, and a restore
// goes on from the number of the present moment. Only a restored site comes near its
// numbers' times. They last until 2082.
const (
	numbersBegin = core.Time(1_735_689_600 * time.Second) // the start of 2025
	numberGap    = 200 * time.Microsecond
	// MaxNumber keeps ids below 2^53, where JavaScript can hold them.
	MaxNumber = 1<<53/core.MaxGroups - 1
	// MaxNumberWait outlasts the largest array's numbers. A scheduler that is further
	// ahead has a wrong clock, or was restored by one, and does not wait.
	MaxNumberWait = 10 * time.Second
)

// NumberAt returns the highest job number whose time has come. Those like Slurm's take no time, so skipping them needs no wait.
func NumberAt(t core.Time) uint64 {
	if t <= numbersBegin {
		return 0
	}
	return squeezed(uint64(t.Sub(numbersBegin) / numberGap))
}

// NumberWait returns how long it is until the time of a job number, or zero.
func NumberWait(number uint64, now core.Time) time.Duration {
	if due := NumberAt(now); now > numbersBegin && number > due {
		ahead := min(number-due, MaxNumber)
		return time.Duration(ahead-min(ahead-1, skippedBetween(due, due+ahead))) * numberGap
	}
	return 0
}
