// Package explore hunts for broken promises. Each seed draws a small busy site,
// a workload and a mix of faults, and plays them in the full simulator. It then
// heals everything, demands that all work finishes and nothing leaks, and
// audits the record.
package explore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/audit"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// overtime is how many seconds a fault may go on for after the trace has ended.
const overtime = 40

// A Result is what came of one seed.
type Result struct {
	Seed uint64
	// Err is nil if the seed passed.
	Err error
	// Record and Audit are nil if the run could not finish.
	Record *record.Record
	Audit  *audit.Report
	// Aimed counts the faults that struck at each step of the protocol.
	Aimed map[sim.Step]int
}

// A run is one seed as it is played.
type run struct {
	// ahead is as in sim.Options.
	ahead map[string]time.Duration
	// hardStop is set if the trace is only played to its stop, with nobody to mend a chain or wait for late jobs.
	hardStop bool
	// oneSite overrides facilitySeeds.
	oneSite bool
	// timing, unless it is zero, plays the seed's trace with other delays of messages and disks.
	timing uint64

	dice
	seed  uint64
	site  *site.Site
	trace *trace.Trace
	sim   *sim.Sim
	aimed map[sim.Step]int
	// extra holds the jobs that were submitted beside the trace's.
	extra []*trace.Line
	// healedAt is when the last fault ended.
	healedAt float64
	// blind is nil unless the site could not know the true time.
	blind *blindness
	// keptUp is set if there are drains and windows, the last of which ends at windowsEnd.
	keptUp     bool
	windowsEnd float64
	// longJobs is the share of jobs that need their leases extended, and laterJobs
	// the share that ask for a later start.
	longJobs, laterJobs float64
	// kinds are the kinds of fault that this seed uses.
	kinds     []string
	roughness float64
	// meddled is how much longer the jobs may need, for what their owners have done as their scripts exited.
	meddled float64
	// failure is the first that was found while the faults went on.
	failure error
}

// Run plays one seed. Log may be nil, and changes nothing.
func Run(seed uint64, log io.Writer) Result {
	if seed&BridgedSeeds != 0 {
		return runBridged(seed, log)
	} else if seed&stagingSeeds != 0 {
		return runStaging(seed, log)
	}
	return newRun(seed).result(log)
}

func newRun(seed uint64) *run {
	return &run{dice: dice{rand.New(rand.NewPCG(seed, 1))}, seed: seed, roughness: 1, aimed: map[sim.Step]int{}}
}

func (r *run) result(log io.Writer) Result {
	seed := r.seed
	result := Result{Seed: seed, Aimed: r.aimed}
	play := r.playFaults
	switch {
	case seed&restoreSeeds != 0:
		play = r.playRestore
	case seed&arbiterSeeds != 0:
		play = r.playArbiters
	case seed&powerSeeds != 0:
		play = r.playPower
	case r.hasFacilities() && seed&focusedSeeds != 0:
	case seed&togetherSeeds == togetherSeeds:
		play = r.playTogether
	case seed&evictionSeeds == evictionSeeds:
		play = r.playEvictions
	case seed&focusedSeeds != 0:
		play = func(seed uint64, log io.Writer) (*record.Record, error) {
			return focuses[seed%uint64(len(focuses))](r, seed, log)
		}
	case losesMachines(seed) || outlivesMachines(seed):
		play = r.playMachines
	case hasLongQueues(seed):
		play = r.playQueues
	case hasRelays(seed):
		play = r.playRelays
	}
	result.Record, result.Err = play(seed, log)
	if result.Record != nil {
		result.Audit = audit.Check(result.Record)
		result.Err = errors.Join(result.Audit.Err(), result.Err, r.failure, r.checkAppointments(*result.Record))
	}
	return result
}

// prepare takes the seed's site, and draws a trace for it.
func (r *run) prepare(siteFile string, draw func() *trace.Trace, log io.Writer) (err error) {
	if r.hasFacilities() {
		siteFile = r.addFacilities(siteFile)
	}
	if r.hasBookings() {
		siteFile += bookerAccount
	}
	siteFile += r.drawCaps(dice{rand.New(rand.NewPCG(r.seed, 52))})
	if r.hasReservations() {
		siteFile += reserverAccount
	}
	if r.hasUrgency() {
		siteFile += hurrierAccount
	}
	if r.hasPrologs() {
		siteFile = strings.ReplaceAll(siteFile, "[[cluster]]\n", prologLimits)
	}
	if r.isSliced() {
		siteFile = sliceMachines(siteFile, dice{rand.New(rand.NewPCG(r.seed, 55))})
	}
	r.site, err = site.Parse("site.toml", []byte(siteFile))
	if err != nil {
		return err
	}
	r.drawKeep()
	r.trace = draw()
	drawn := timeInTurn(r.trace.Lines)
	if r.seed&choiceSeeds != 0 && !hasRelays(r.seed) && r.seed&focusedSeeds == 0 {
		r.addChoices(r.trace, dice{rand.New(rand.NewPCG(r.seed, 7))})
	}
	if r.hasFacilities() {
		r.addHomes(r.trace, dice{rand.New(rand.NewPCG(r.seed, 41))})
	}
	if r.hasBookings() {
		r.addBookings(r.trace, dice{rand.New(rand.NewPCG(r.seed, 8))})
	}
	if r.hasChains() {
		r.trace = r.addChains(r.trace, dice{rand.New(rand.NewPCG(r.seed, 48))})
	}
	if r.seed&serviceSeeds != 0 && r.seed&focusedSeeds == 0 {
		r.trace = addServices(r.trace, dice{rand.New(rand.NewPCG(r.seed, 36))})
	}
	if r.hasPrologs() {
		r.trace = r.addPrologs(r.trace, dice{rand.New(rand.NewPCG(r.seed, 42))})
	}
	if r.seed&outlivingSeeds != 0 {
		r.addOutliving(dice{rand.New(rand.NewPCG(r.seed, 43))})
	}
	if r.seed&campaignSeeds != 0 && r.seed&focusedSeeds == 0 {
		r.trace = addCampaigns(r.trace, dice{rand.New(rand.NewPCG(r.seed, 43))})
	}
	if r.hasUrgency() {
		r.trace = addUrgency(r.trace, dice{rand.New(rand.NewPCG(r.seed, 50))})
	}
	if r.isSliced() {
		r.addSizes(dice{rand.New(rand.NewPCG(r.seed, 56))})
	}
	if r.hasReservations() {
		r.trace = addReservations(r.trace, dice{rand.New(rand.NewPCG(r.seed, 51))})
	}
	if r.seed&excludingSeeds != 0 && r.seed&focusedSeeds == 0 {
		r.addExclusions(dice{rand.New(rand.NewPCG(r.seed, 57))})
	}
	if r.hasRetries() {
		addRetries(r.trace, dice{rand.New(rand.NewPCG(r.seed, 45))})
	}
	if r.hasScripts() {
		r.fitPrologs()
	}
	if r.hardStop {
		r.trace.Stop += timeInTurn(r.trace.Lines) - drawn + timeAdded(r.trace.Lines)
	}
	if log == nil {
		return nil
	}
	fmt.Fprintln(log, siteFile)
	return r.trace.Write(log)
}

func (r *run) playFaults(seed uint64, log io.Writer) (*record.Record, error) {
	if r.roughness = r.Float64(); seed&memberSeeds != 0 {
		r.roughness = 1
	}
	draw := func() *trace.Trace {
		t := r.drawTrace()
		if seed&gatedSeeds != 0 {
			r.addGates(t, dice{rand.New(rand.NewPCG(seed, 2))})
		}
		if breaksMoves(seed) {
			t = inOrder(append(r.drawMove(dice{rand.New(rand.NewPCG(seed, 12))}), t.Lines...), t.Stop)
		}
		return t
	}
	if err := r.prepare(r.drawSite(), draw, log); err != nil {
		return nil, err
	}
	options := sim.Options{Seed: seed, Full: true, CheckEnvelopes: r.chance(0.05), Log: log}
	if seed%2 == 0 {
		options.LogBytes = 2 << 10
	}
	if seed&unattendedSeeds != 0 {
		options.Vouching, options.KeepTallies = []sim.Vouching{sim.ByTimeServer, sim.ByNobody}[seed/2%2], true
	}
	return r.play(options, func() {
		r.planFaults(seed)
		r.keptUp = seed&upkeepSeeds != 0
		if r.keptUp {
			r.planUpkeep(dice{rand.New(rand.NewPCG(seed, 3))})
		}
		if r.hasFacilities() && r.roughness >= oneLoss {
			r.planBorders(dice{rand.New(rand.NewPCG(seed, 42))})
		}
		if seed&severedSeeds != 0 && r.roughness >= oneLoss {
			r.planSevering(dice{rand.New(rand.NewPCG(seed, 5))})
		}
		if r.hasBookings() && r.roughness >= oneLoss {
			r.planLongOutages(dice{rand.New(rand.NewPCG(seed, 9))})
			r.planForgetting(dice{rand.New(rand.NewPCG(seed, 10))})
		}
		if breaksMoves(seed) && r.roughness >= oneLoss {
			r.planBrokenMove(dice{rand.New(rand.NewPCG(seed, 11))})
		}
		if seed&sickSeeds != 0 && r.roughness >= oneLoss {
			r.planSickness(dice{rand.New(rand.NewPCG(seed, 26))})
		}
		if spoilsLaunches(seed) && r.roughness >= oneLoss {
			r.planSpoiledLaunches(dice{rand.New(rand.NewPCG(seed, 6))})
		}
	})
}

// play has plan lay the faults that are not in the trace. It then plays, heals and checks.
func (r *run) play(options sim.Options, plan func()) (_ *record.Record, err error) {
	options.Seed, options.Ahead, options.OtherUsers = options.Seed+r.timing, r.ahead, users
	if r.hasScripts() {
		options.Scripts = func(line *trace.Line, spec *tuttiv1.JobSpec) {
			r.addScripts(line, spec)
			r.failServices(line, spec)
		}
	}
	r.sim, err = sim.New(r.site, r.trace, options)
	if err != nil {
		return nil, err
	}
	defer r.sim.Close()
	idleRows := r.liveRows()
	plan()
	if r.hasPrologs() && r.roughness >= oneLoss {
		r.planAilments(dice{rand.New(rand.NewPCG(r.seed, 43))})
	}
	if r.hasScripts() {
		r.aimAtExits(dice{rand.New(rand.NewPCG(r.seed, 44))})
	}
	readers := r.followEvents()
	r.sim.Start()
	r.sim.RunUntil(r.trace.Stop)
	r.sim.RunUntil(min(r.sim.FaultsEnd(), r.trace.Stop+overtime))
	r.blind = findBlindness(r.sim.Faults(), r.site.Groups())
	r.sim.Heal()
	r.healedAt = r.sim.Now()
	stuck := r.drain(idleRows)
	var charges bill
	if stuck == nil {
		charges, stuck = r.readBill()
	}
	if stuck == nil {
		stuck = r.checkEvents(readers, charges.jobs)
	}
	played, err := r.sim.Finish()
	if err != nil {
		return nil, err
	}
	played.Faults = played.FaultsByGroup()
	if err := errors.Join(r.readSiteClock(played), stuck); err != nil {
		return played, err
	}
	if err := r.checkEnds(played); err != nil {
		return played, err
	}
	if r.seed&arbiterSeeds == 0 { // Those outlive no lease, and their cuts have machines given up, which this check would take for that.
		err = checkLeases(played)
	}
	return played, errors.Join(err, checkRestarts(played), checkMisfires(played), r.checkChores(played), charges.check(played))
}

// Many is [Each] for count seeds in a row.
func Many(ctx context.Context, first, count uint64, workers int, report func(Result)) {
	Each(ctx, InARow(first, count), workers, report)
}

// Each plays seeds on several goroutines, until ctx ends. It calls report for each result, one call at a time.
func Each(ctx context.Context, seeds iter.Seq[uint64], workers int, report func(Result)) {
	var mu sync.Mutex
	var runs errgroup.Group
	runs.SetLimit(workers)
	for seed := range seeds {
		if ctx.Err() != nil {
			break
		}
		runs.Go(func() error {
			result := Run(seed, nil)
			mu.Lock()
			defer mu.Unlock()
			report(result)
			return nil
		})
	}
	// No run returns an error.
	_ = runs.Wait()
}
