package bridge

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/pilot"
)

const (
	saveTime = pilot.SaveTime
	// pulseLife is how long holds outlast the bridge, before Slurm's side begins to remove
	// them. That is put off each pulseBeat, or each pulsePeriod if Slurm is slow. A guard that has lost its pilot watches for it.
	pulseLife   = 18 * time.Second
	pulseBeat   = 2 * time.Second
	pulsePeriod = 4 * time.Second

	// tail is how long after its limit a piece may still be running.
	tail = core.StartWindow + core.KillGrace
	// launchAhead is how long before its reservation begins a pilot is submitted.
	launchAhead = 5 * time.Second
	// leastLeadTime is the least time in which a pilot comes to its gate on empty nodes.
	leastLeadTime = 10 * time.Second

	// firstGuess is allowed for a prolog or an epilog until one has been timed, and then margin times the longest.
	firstGuess = 5 * time.Minute
	margin     = 1.25
	// agreeTime is allowed from a scan to the promise of a start that it has shown.
	agreeTime = 30 * time.Second
	// restartTime is how long Slurm may take to clear one pilot away and start the next.
	restartTime = 20 * time.Second

	// Slurm is scanned every busyPeriod while there is any workflow, and otherwise every
	// idlePeriod. If it is slow to answer, it gets restFactor times as long to itself.
	busyPeriod = time.Second
	idlePeriod = 10 * time.Second
	restFactor = 10
	// staleAfter is how much longer than usual Slurm may take to answer, before it counts as out of reach.
	staleAfter = 2 * time.Second
	// A leader gives way once its scans have failed for handOverAfter, which doubles for each that has.
	handOverAfter        = 3 * time.Second
	maxHandOverDoublings = 6
	// maxErrands bounds what is done between two scans.
	maxErrands = 16

	// askPatience is how long a quote waits for Slurm.
	askPatience = 800 * time.Millisecond
	// A part does not nudge for moveRest after a round, or for apartRest after its
	// quote had no start in common with its partners'.
	moveRest  = 2 * time.Second
	apartRest = 15 * time.Second
	// openingsPeriod is the least time between two lists of one part's openings.
	openingsPeriod = 5 * time.Second
	// refusalPatience is how long a part that Slurm would once have run waits for the cluster to become as it was.
	refusalPatience = 24 * time.Hour
	// vetoPatience is how long Slurm must go on refusing a job, before that counts as a Refusal.
	vetoPatience = 10 * time.Minute
	// suspectLife is how long a node is avoided after a pilot has failed on it.
	suspectLife = time.Hour

	// maxHolds bounds the holds that wait for their starts, and maxProbes one user's jobs that show priorities.
	maxHolds  = 256
	maxProbes = 16
	// The bridge makes its own plans for the first maxGuesses jobs, and for as many more that lack a sound one.
	maxGuesses = 32
	// passTime is allowed for a backfill pass, and the scan that shows it.
	passTime = 10 * time.Second
	// planGrain is the least by which backfill's plan for a job really changes.
	planGrain = time.Minute
	// maxSteps bounds a quote.
	maxSteps = 64
	// A look at a part costs as much as there are nodes and jobs. After each scan, waiting
	// parts get reviewWork of that, and at least leastReviews looks. A batch has batchReviews,
	// so that it delays no heartbeat and no go.
	reviewWork   = 50_000
	leastReviews = 8
	batchReviews = 2

	// A pilot that has not called for callGap is not at its gate. Once Slurm says that its
	// job is over, silence for goneAfter means that nothing of it is left.
	callGap   = 2 * time.Second
	goneAfter = core.KillGrace + 3*time.Second
	// exitTime is how long a pilot has to exit by itself, before its job is cancelled.
	exitTime = 5 * time.Second
)

// wholeMinutes rounds a limit up as Slurm does.
func wholeMinutes(d time.Duration) time.Duration { return (d + time.Minute - 1).Truncate(time.Minute) }

// floor and ceil round to Slurm's whole seconds.
func floor(t core.Time) core.Time { return t - t%core.Time(time.Second) }

func ceil(t core.Time) core.Time { return floor(t.Add(time.Second - 1)) }
