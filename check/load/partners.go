package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"tutti/api/tuttiv1"
	"tutti/check/record"
	"tutti/client"
)

// Introduction has a process say which attempt it belongs to, and its account.
const Introduction = `echo "$TUTTI_RENDEZVOUS $(id -un)"`

// A home is the users of one of three partner sites.
type home struct {
	*player
	name string
}

// RunAt plays them. Its jobs' names begin with the site's. busy counts the sites that have yet to finish their work.
func RunAt(ctx context.Context, config Config, site string, busy *sync.WaitGroup) (err error) {
	done := sync.OnceFunc(busy.Done)
	defer done()
	h := home{newPlayer(config), site}
	h.epoch += record.Ahead[site]
	h.admin, err = newPerson(filepath.Join(h.Site, "credential.pem"), h.Site)
	// Guests have another account.
	err = errors.Join(err, h.openLogs(), os.Mkdir(h.Notes, 0o700), os.Chmod(h.Notes, 0o777), os.WriteFile(h.output(), nil, 0o600), os.Chmod(h.output(), 0o666))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.calls.Close(), h.starts.Close(), h.targets.Close()) }()
	living, giveUp := context.WithTimeout(ctx, h.For+settling)
	defer giveUp()
	playing, stop := context.WithTimeout(ctx, h.For)
	defer stop()
	h.me, h.living, h.playing = h.admin, living, playing
	for i, role := range []func(*rand.Rand){h.couplers, h.locals, h.hoarder, h.convoys, h.visits, h.watchers, h.talkers} {
		h.tasks.Go(func() { role(rand.New(rand.NewPCG(h.Seed, uint64(100*slices.Index(record.Sites, site)+i)))) })
	}
	h.tasks.Wait()
	h.finish()
	h.convoy(lastConvoy)
	h.finish()
	done()
	busy.Wait()
	h.part()
	h.finish()
	h.living = ctx
	for _, job := range h.ask(record.Call{Op: record.All}).Jobs {
		h.ask(record.Call{Op: record.Final, ID: job.ID})
	}
	h.ask(record.Call{Op: record.Rest, Groups: []string{h.name}})
	h.listPartners()
	return nil
}

func (h home) ask(call record.Call) record.Call {
	call.Via = record.Go
	return h.call(h.me, call)
}

func (h home) piece(site string, nodes int, act record.Act) record.Piece {
	if site != h.name {
		site += "/" + site
	}
	return record.Piece{Cluster: site, Nodes: nodes, Act: &act}
}

func (h home) send(kind string, n int, ask *record.Ask) accepted {
	ask.Name = fmt.Sprint(h.name, "-", kind, n)
	if n%4 == 0 {
		hurried := submission(record.Go, ask)
		hurried.Patience = 0.01
		h.call(h.me, hurried)
	}
	job := accepted{ask, h.submit(h.me, record.Go, ask)}
	h.mu.Lock()
	defer h.mu.Unlock()
	if job.id != 0 {
		h.recent = append(h.recent, job)
	}
	return job
}

func (h home) cancel(job accepted) {
	if job.id != 0 {
		h.insist(h.me, about(record.Cancel, record.Go, job))
	}
}

// couplers send workflows to two or three sites, in any order. A few would outlast the 30 s in which a lone piece must be dead.
func (h home) couplers(dice *rand.Rand) {
	h.every(dice, 0.8, func(dice *rand.Rand, n int) {
		ask, long := &record.Ask{Limit: 8}, chance(dice, 8)
		for i, site := range dice.Perm(len(record.Sites))[:pick(dice, 2, 2, 3)] {
			piece := h.piece(record.Sites[site], pick(dice, 1, 1, 2, 4), record.Act{Seconds: between(dice, 0.05, 2.5), Stubborn: chance(dice, 20)})
			if i == 0 && chance(dice, 10) {
				piece.Act.Exit = 3
			} else if long {
				ask.Limit, piece.Nodes, piece.Act.Seconds = 40, 1, 34
			}
			ask.Pieces = append(ask.Pieces, piece)
		}
		if chance(dice, 40) {
			ask.Begin = record.Now() + between(dice, 3, 12)
		}
		if job := h.send("w", n, ask); chance(dice, 12) && record.Sleep(h.playing, between(dice, 0, 6)) {
			h.cancel(job)
		}
	})
}

// locals run ordinary jobs, of which no partner may hear.
func (h home) locals(dice *rand.Rand) {
	h.every(dice, 1, func(dice *rand.Rand, n int) {
		h.send("private", n, &record.Ask{Limit: 3, Pieces: []record.Piece{h.piece(h.name, 1, record.Act{Seconds: between(dice, 0.05, 1)})}})
	})
}

// hoarder keeps a hold at every site, and now and then asks a partner for more than the quota.
func (h home) hoarder(dice *rand.Rand) {
	far := func(n, nodes int, sites ...string) accepted {
		ask := &record.Ask{Limit: 5, Begin: record.Now() + (h.For + settling).Seconds() + 60}
		for _, site := range sites {
			ask.Pieces = append(ask.Pieces, h.piece(site, nodes, record.Act{}))
		}
		return h.send(distantName, n, ask)
	}
	far(1, 1, record.Sites...)
	h.every(dice, 30, func(dice *rand.Rand, n int) {
		const nodes = 20
		host := pick(dice, record.PartnersOf(h.name)...)
		for i := range record.PartnerQuota/(2*nodes) + 1 {
			defer h.cancel(far(100*n+i, nodes, host, host))
		}
		h.ask(record.Call{Op: record.Queue})
		record.Sleep(h.playing, 1)
	})
}

// convoys are like workflows of which no two fit side by side.
func (h home) convoys(dice *rand.Rand) {
	h.every(dice, 40, func(_ *rand.Rand, n int) { h.convoy(n) })
}

// lastConvoy numbers the one that follows the faults, any of which may excuse the others' order.
const lastConvoy = 1000

func (h home) convoy(n int) {
	for place := range 3 {
		ask := &record.Ask{Limit: 2, Round: n, Place: place}
		for _, site := range record.PartnersOf(h.name) {
			ask.Pieces = append(ask.Pieces, h.piece(site, 25, record.Act{Seconds: 0.3}))
		}
		h.send("convoy", 10*n+place, ask)
	}
}

// visits run a command in a job at a partner's site, and read its output.
func (h home) visits(dice *rand.Rand) {
	h.every(dice, 6, func(dice *rand.Rand, n int) {
		piece := h.piece(pick(dice, record.PartnersOf(h.name)...), 1, record.Act{Seconds: 5})
		job := h.send("visited", n, &record.Ask{Limit: 8, OwnOutput: true, Pieces: []record.Piece{piece}})
		for job.id != 0 && record.Sleep(h.playing, 0.5) {
			seen := h.call(h.me, about(record.Get, record.Go, job)).Jobs
			if len(seen) > 0 && record.Finished(seen[0].State) {
				return
			} else if len(seen) > 0 && seen[0].State == record.Running {
				h.visit(job, record.Exec, "--", "sh", "-c", Introduction)
				h.visit(job, record.Output)
				return
			}
		}
	})
}

func (h home) visit(job accepted, verb string, args ...string) {
	h.try(about(verb, record.CLI, job), func(ctx context.Context, call *record.Call) error {
		said, err := exec.CommandContext(ctx, h.Tutti, append([]string{verb, fmt.Sprint(job.id), "--dir", h.Site}, args...)...).Output()
		call.Said, _, _ = strings.Cut(string(said), "\n")
		if failure, ok := errors.AsType[*exec.ExitError](err); ok {
			return fmt.Errorf("%w: %s", err, failure.Stderr)
		}
		return err
	})
}

// try records a call that only these sites take.
func (h home) try(call record.Call, do func(context.Context, *record.Call) error) {
	ctx, cancel := context.WithTimeout(h.living, record.Duration(patient))
	defer cancel()
	call.Outcome, call.Patience, call.Sent = record.OK, patient, record.Now()
	h.noteAnswer(&call, nil, do(ctx, &call))
	call.Back = record.Now()
	h.calls.Add(call)
}

func (h home) watchers(dice *rand.Rand) {
	h.every(dice, 0.025, func(dice *rand.Rand, n int) {
		host := pick(dice, record.PartnersOf(h.name)...)
		whole := h.spec(&record.Ask{Limit: 60, Pieces: []record.Piece{h.piece(host, 48, record.Act{}), h.piece(h.name, 1, record.Act{})}})
		job, ok := h.someJob(dice, pick(dice, 10, 40, 1<<30))
		switch {
		case n%200 == 1:
			h.try(record.Call{Op: record.Pry}, func(ctx context.Context, call *record.Call) error { return h.pry(ctx, call, whole) })
		case n%200 == 2:
			h.try(record.Call{Op: record.Intrude}, func(ctx context.Context, _ *record.Call) error {
				whole.User = "mallory"
				_, err := h.me.client.Submit(ctx, whole)
				return err
			})
		case n%20 == 3:
			h.listPartners()
		case n%20 == 4:
			h.ask(record.Call{Op: record.Status, Groups: []string{h.name}})
		case n%20 == 5:
			h.ask(record.Call{Op: record.Queue})
		case ok:
			h.call(h.me, about(record.Get, record.Go, job))
		}
	})
}

func (h home) listPartners() {
	for i, name := range record.PartnersOf(h.name) {
		h.try(record.Call{Op: record.Partners, Name: name}, func(ctx context.Context, call *record.Call) error {
			partners, err := h.me.client.Partners(ctx, &tuttiv1.PartnersRequest{})
			if err == nil {
				call.Held, call.NodeSeconds = int(partners[i].GetGuests()), 3600*partners[i].GetNodeHours()
			}
			return err
		})
	}
}

var jobName = regexp.MustCompile(`\b(` + strings.Join(record.Sites, "|") + `)-[a-z]+\d+`)

// pry reads the partnerships, every job, and the plan of one that others are in the way of.
func (h home) pry(ctx context.Context, call *record.Call, blocked *tuttiv1.JobSpec) error {
	c := h.me.client
	partners, partnersErr := c.Partners(ctx, &tuttiv1.PartnersRequest{})
	jobs, jobsErr := c.Jobs(ctx, client.Search{Estimates: true})
	plan, refusal := c.Plan(ctx, blocked)
	read := []any{partners, jobs, plan, refusal}
	for _, job := range jobs {
		if job.GetRecorded() == 0 {
			whole, refusal := c.Get(ctx, job.GetId())
			read = append(read, whole, refusal)
		}
	}
	names := slices.DeleteFunc(jobName.FindAllString(fmt.Sprint(read...), -1), func(name string) bool { return strings.HasPrefix(name, h.name) })
	call.Said = strings.Join(names, " ")
	return errors.Join(partnersErr, jobsErr)
}

// finish waits until neither a job nor a guest is left. It cancels the distant ones, and releases those that a restore has left held.
func (h home) finish() {
	for record.Sleep(h.living, 1) {
		jobs, err := h.me.client.List(h.living, client.Filter{Partial: true})
		if err == nil && len(jobs) == 0 {
			break
		}
		for _, job := range jobs {
			if strings.Contains(job.GetName(), distantName) {
				h.ask(record.Call{Op: record.Cancel, Name: job.GetName(), ID: job.GetId()})
			} else if job.GetCause() == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES || job.GetCause() == tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE {
				h.ask(record.Call{Op: record.Release, Name: fmt.Sprint(job.GetId(), "-", record.Now()), ID: job.GetId(), Said: job.GetReason()})
			}
		}
	}
	record.Sleep(h.living, 7) // What was cancelled has its grace.
}
