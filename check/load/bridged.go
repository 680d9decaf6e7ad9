package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"strconv"
	"strings"

	"tutti/check/act"
	"tutti/check/record"
)

// bridgedUsers is how many workflows at a time have a piece on the cluster that keeps its own Slurm.
const bridgedUsers = 6

// bridged submits such workflows.
func (p *player) bridged(dice *rand.Rand) {
	for user := range bridgedUsers {
		dice := rand.New(rand.NewPCG(dice.Uint64(), 0))
		p.tasks.Go(func() {
			for n := 1; record.Sleep(p.playing, between(dice, 0, 3)); n++ {
				ask := inventBridged(dice, fmt.Sprintf("s%d-%d", user, n))
				job := accepted{ask, p.submit(p.me, pick(dice, record.Go, record.HTTPS), ask)}
				p.mu.Lock()
				p.recent = append(p.recent, job)
				p.mu.Unlock()
				p.meddle(dice, job)
				p.awaitEnd(job, (p.For + settling).Seconds())
			}
		})
	}
}

// inventBridged makes up a workflow. In some, either piece would outlast the 30 s in which it must be dead.
func inventBridged(dice *rand.Rand, name string) *record.Ask {
	script := func() *record.Act { return &record.Act{Seconds: between(dice, 0.5, 8), Stubborn: chance(dice, 20)} }
	ask := &record.Ask{Name: name, Account: pick(dice, record.Accounts...), Limit: 60, Fixed: chance(dice, 10), Pieces: []record.Piece{
		{Cluster: record.Bridged, Nodes: pick(dice, 1, 1, 2, 3), Act: script()},
		{Cluster: pick(dice, record.Crowd...), Nodes: 1, Act: script()},
	}}
	far, near := &ask.Pieces[0], &ask.Pieces[1]
	if chance(dice, 25) {
		far.Act.Seconds, near.Act.Seconds = 40, 40
		if chance(dice, 70) {
			*pick(dice, far, near).Act = record.Act{Seconds: between(dice, 0, 3), Exit: 4}
		}
	}
	if chance(dice, 50) {
		far.Act.Step = far.Act.Seconds
	}
	if chance(dice, 15) {
		far.Or = pick(dice, record.Crowd...)
	}
	if chance(dice, 50) {
		*far, *near = *near, *far
	}
	return ask
}

// slurm runs one of the real Slurm's commands.
func (p *player) slurm(input, program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(p.living, record.Duration(patient))
	defer cancel()
	command := exec.CommandContext(ctx, "/usr/bin/"+program, args...)
	command.Env, command.Dir, command.Stdin = []string{"SLURM_CONF=" + p.SlurmConf, "PATH=/usr/bin:/bin"}, "/", strings.NewReader(input)
	printed, err := command.Output()
	return string(printed), err
}

// natives gives jobs to Slurm itself. The judge goes by their notes, so one that Slurm does not take is no loss.
func (p *player) natives(dice *rand.Rand) {
	p.every(dice, 6, func(dice *rand.Rand, _ int) {
		part := act.Part{Act: record.Act{Seconds: between(dice, 1, 8)}, Notes: p.Notes, Native: true}
		script := fmt.Sprintf("#!/bin/sh\nexec '%s' act '%s'\n", p.Program, part)
		_, _ = p.slurm(script, "sbatch", "-J", "native", "-t", "1", "--no-requeue", "-N", pick(dice, "1", "1", "2"), "-o", "/dev/null")
	})
}

// label finds the workflow in the name of a reservation, a pilot or its receipt.
var label = regexp.MustCompile(`\btutti-[^-\s]+-(\d+)-\d+-\d+(-\d+-end)?`)

// inspect asks Slurm for which workflows it has any of those.
func (p *player) inspect() record.Call {
	call := record.Call{Op: record.Inspect, Via: record.Native, Outcome: record.OK, Sent: record.Now()}
	for _, command := range [][]string{{"scontrol", "show", "reservations"}, {"squeue", "-h", "-t", "PD,R", "-o", "%j"}} {
		printed, err := p.slurm("", command[0], command[1:]...)
		if err != nil {
			call.Outcome, call.Error = record.Unknown, err.Error()
		}
		for _, found := range label.FindAllStringSubmatch(printed, -1) {
			id, _ := strconv.ParseUint(found[1], 10, 64) // The judge knows no job 0.
			if found[2] == "" {
				call.Holders = append(call.Holders, id)
			} else {
				call.Receipts = append(call.Receipts, id)
			}
		}
	}
	call.Back = record.Now()
	p.calls.Add(call)
	return call
}

func (p *player) inspections(*rand.Rand) {
	for record.Sleep(p.playing, 1) {
		p.inspect()
	}
}

// settleSlurm waits until Slurm has had the time to let go of everything, or has done so.
func (p *player) settleSlurm() {
	for until := record.Now() + 35; record.Now() < until && record.Sleep(p.living, 1); {
		if call := p.inspect(); call.Outcome == record.OK && len(call.Holders)+len(call.Receipts) == 0 {
			return
		}
	}
}
