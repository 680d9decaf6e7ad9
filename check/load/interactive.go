package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"syscall"
	"time"

	"tutti/check/record"
)

// interactives runs commands with tutti alloc. Some users vanish: their command is killed, or stands still until long after.
func (p *player) interactives(dice *rand.Rand) {
	p.every(dice, 4, func(dice *rand.Rand, n int) {
		piece, stay := narrowPiece(dice, between(dice, 0.1, 10)), settling
		if piece.Act.Exit = pick(dice, 0, 0, 3); n%5 == 0 {
			piece.Act.Seconds, stay = 80, 10*time.Second
		}
		ask := &record.Ask{Name: fmt.Sprint("interactive", n), Limit: 90, Interactive: true, Pieces: []record.Piece{piece}}
		where := []string{"--cluster", piece.Cluster, "--nodes", fmt.Sprint(piece.Nodes)}
		if chance(dice, 40) {
			idle := record.Piece{Cluster: pick(dice, record.Crowd...), Nodes: 1}
			ask.Pieces, where = append(ask.Pieces, idle), []string{"--piece", fmt.Sprint(piece.Cluster, ":", piece.Nodes), "--piece", idle.Cluster + ":1"}
		}
		p.attend(ask, where, stay, pick(dice, syscall.SIGKILL, syscall.SIGSTOP))
	})
}

// attend records one command twice: as a submission whose answer was not seen, and as a whole.
func (p *player) attend(ask *record.Ask, where []string, stay time.Duration, vanish syscall.Signal) {
	ctx, cancel := context.WithTimeout(p.living, stay)
	defer cancel()
	call := submission(record.CLI, ask)
	command := exec.CommandContext(ctx, p.Tutti, append([]string{"alloc", "--name", ask.Name, "--limit", fmt.Sprint(ask.Limit, "s")}, where...)...)
	command.Args = append(command.Args, "--", "sh", "-c", p.command(ask, ask.Pieces[0]))
	command.Env, command.Dir, command.WaitDelay = p.environment(p.me), "/", 50*time.Second
	command.Cancel = func() error {
		call.From = record.Now()
		return command.Process.Signal(vanish)
	}
	call.User, call.Outcome, call.Sent = p.me.client.User(), record.Unknown, record.Now()
	said, err := command.CombinedOutput()
	call.Back, call.Exit, call.Error = record.Now(), command.ProcessState.ExitCode(), fmt.Sprintf("%v: %s", err, said)
	p.calls.Add(call)
	call.Op = record.Attend
	p.calls.Add(call)
}
