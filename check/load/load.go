// Package load plays users against a running site, and records every call that they make.
package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"tutti/check/record"
)

// Config says where to play, and for how long.
type Config struct {
	// Tutti is the program under test, and Site a folder with the site's file, authority and admin's credential.
	Tutti, Site string
	// Out is the run's folder.
	Out string
	// Program is this program, and Notes the folder for scripts' notes, as the nodes see them.
	Program, Notes string
	// SlurmConf is the bridged cluster's slurm.conf.
	SlurmConf string
	Seed      uint64
	For       time.Duration
	record.Layout
}

// A player holds what the users share.
type player struct {
	Config
	epoch                  float64
	calls, starts, targets *record.Log
	// me owns every script, so that the site needs only one account on its nodes.
	admin, me, quota, hasty, storm *person
	leavers                        [3]*person

	// playing ends when the users should stop, and living when they must give up what they have begun.
	playing, living context.Context
	tasks           sync.WaitGroup
	// closing is set while the end of living may still be put off.
	closing *closing
	// queued is the length of the last whole listing, and unanswered counts the crowd's submissions that are under way.
	queued, unanswered atomic.Int64
	// archived has the jobs that were read before they expired.
	archived  map[uint64]bool
	announced sync.Map

	mu     sync.Mutex
	recent []accepted
}

// accepted is a submission that has been answered.
type accepted struct {
	*record.Ask
	id uint64
}

// settling is how long the site has to finish its work once the users have stopped.
const settling = 4 * time.Minute

func newPlayer(config Config) *player {
	return &player{Config: config, epoch: float64(time.Now().UnixMicro())/1e6 - record.Now()}
}

// Run plays, waits for all jobs to finish, and reads how they ended.
func Run(ctx context.Context, config Config) (err error) {
	p := newPlayer(config)
	if err := errors.Join(os.MkdirAll(filepath.Join(p.Out, record.NotesFolder), 0o755), p.openLogs(), p.enrol(), p.copyKeys()); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.calls.Close(), p.starts.Close(), p.targets.Close()) }()
	var stop, giveUp context.CancelFunc
	p.living, giveUp = context.WithCancel(ctx)
	defer giveUp()
	p.closing = &closing{record.Now() + (p.For + settling).Seconds(), time.AfterFunc(p.For+settling, giveUp)}
	p.playing, stop = context.WithTimeout(ctx, p.For)
	defer stop()

	if p.submit(p.storm, record.Go, &record.Ask{
		Name: record.BallastName, Pieces: []record.Piece{{Cluster: record.Rank, Nodes: 1}}, Limit: 60, Tasks: record.BallastTasks, Held: true,
	}) == 0 {
		return errors.New("the site took no job")
	}
	stopArchiving := p.archive(ctx)
	for i, role := range p.roles() {
		p.tasks.Go(func() { role(rand.New(rand.NewPCG(p.Seed, uint64(i)))) })
	}
	p.tasks.Wait()
	if p.settle(); p.Mixed {
		p.settleSlurm()
	}
	stopArchiving()
	p.living = ctx
	return p.readEnds()
}

// roles lists the users. A role's place fixes its dice, so new ones go last.
func (p *player) roles() []func(*rand.Rand) {
	roles := []func(*rand.Rand){
		p.crowd, p.marathon, p.orders, p.drains, p.windows, p.hoard, p.bursts, p.storms, p.polls, p.listings, p.surveys,
		p.duets, p.revocations, p.backups, p.inquiries, p.veterans,
	}
	if p.Mixed {
		roles = append(roles, p.bridged, p.natives, p.inspections, p.bookings)
	}
	if p.HasSlices {
		roles = append(roles, p.slices)
	}
	if p.Survivors {
		roles = append(roles, p.survivors)
	}
	if p.Reserved {
		roles = append(roles, p.tenants)
	}
	if p.Urgent {
		roles = append(roles, p.emergencies)
	}
	if p.Programs != "" {
		roles = append(roles, p.stagings)
	}
	roles = append(roles, p.households, p.astray, p.tiers, p.chains)
	if p.Reserved {
		roles = append(roles, p.deadlines, p.borrowers)
	}
	if p.Amends() {
		roles = append(roles, p.extensions, p.dismissals, p.exclusions)
	}
	if p.HasSlices {
		roles = append(roles, p.interactives)
	}
	return roles
}

func (p *player) openLogs() error {
	head, headErr := record.Create(filepath.Join(p.Out, record.HeadFile))
	clock, clockErr := record.ClockName()
	if err := errors.Join(headErr, clockErr); err != nil {
		return err
	}
	head.Add(record.Head{Clock: clock, Epoch: p.epoch, Layout: p.Layout})
	var callsErr, startsErr, targetsErr error
	p.calls, callsErr = record.Create(filepath.Join(p.Out, record.CallsFile))
	p.starts, startsErr = record.Create(filepath.Join(p.Out, record.StartsFile))
	p.targets, targetsErr = record.Create(filepath.Join(p.Out, record.TargetsFile))
	return errors.Join(head.Close(), callsErr, startsErr, targetsErr)
}

// enrol gives the users their credentials, and Slurm's commands.
func (p *player) enrol() error {
	tutti := func(args ...string) error {
		if said, err := exec.Command(p.Tutti, args...).CombinedOutput(); err != nil {
			return fmt.Errorf("tutti %s: %w: %s", args[0], err, said)
		}
		return nil
	}
	self, err := user.Current()
	if err != nil {
		return err
	}
	people := map[string]**person{self.Username: &p.me, record.Quota: &p.quota, record.Hasty: &p.hasty, record.Storm: &p.storm}
	for i := range p.leavers {
		people[fmt.Sprint("leaver", i)] = &p.leavers[i]
	}
	for name, who := range people {
		path := filepath.Join(p.Out, name+".pem")
		if err := tutti("credential", name, "--dir", p.Site, "--out", path); err != nil {
			return err
		}
		if *who, err = newPerson(path, p.Site); err != nil {
			return err
		}
	}
	p.admin, err = newPerson(filepath.Join(p.Site, "credential.pem"), p.Site)
	return errors.Join(err, tutti("slurm-links", filepath.Join(p.Out, "slurm")))
}

// every starts a task at random gaps for as long as the users play. Each has dice of its own.
func (p *player) every(dice *rand.Rand, meanGap float64, task func(dice *rand.Rand, n int)) {
	for n := 1; record.Sleep(p.playing, dice.ExpFloat64()*meanGap); n++ {
		own := rand.New(rand.NewPCG(dice.Uint64(), 0))
		p.tasks.Go(func() { task(own, n) })
	}
}

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }

func between(dice *rand.Rand, low, high float64) float64 { return low + dice.Float64()*(high-low) }

func chance(dice *rand.Rand, percent int) bool { return dice.IntN(100) < percent }
