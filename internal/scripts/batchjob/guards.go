package batchjob

import (
	"bufio"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/watchdog"
)

// The pilot and its guards talk in lines, over srun's own streams, which need no controller.
// A guard begins by saying "here", and then answers each order by repeating it. Every line
// has a word and a number, and a guard's begins with its node.
const (
	hereWord = "here"
	// markWord has a guard count time from now. Its number tells marks apart.
	markWord = "mark"
	// untilWord gives the nanoseconds after the mark at which a guard empties its node.
	untilWord = "until"
	// sweepWord has it do that now.
	sweepWord = "sweep"
	// signalWord has it send the tasks a signal. It has no answer.
	signalWord = "signal"
	// stopWord has it send SIGTERM to the steps that had a task so many nanoseconds after the mark. Nor has that.
	stopWord = "stop"
	// overdueWord is the same, but only for a guard that was not then in the grace of a SIGTERM, and has had none since.
	overdueWord = "overdue"
	// earlierWord names a step that is to have the last SIGTERM, though it may have had no task then. Nor has it an answer.
	earlierWord = "earlier"
	// beatWord is no answer, and only shows that its sender is alive. The pilot's gives the node timeout, and a guard's the time since its last.
	beatWord = "beat"
	// steadyWord says that the lease has grown, so that the first vigil is over. It has no answer.
	steadyWord = "steady"
	// aloneWord says that a guard has given its pilot up, so long after the mark, and empties its node.
	aloneWord = "alone"
	// toldWord is none either. It says that the guard has had SIGTERM, and will empty its node after
	// the grace, unless it gets stayWord.
	toldWord = "told"
	stayWord = "stay"
	// graceWord gives that grace, if it is longer than the usual one. It has no answer.
	graceWord = "grace"
	// slurmdWord asks what has become of the node's slurmd.
	slurmdWord = "slurmd"
)

const (
	// markTime bounds how much later than the pilot's a guard's deadlines are.
	markTime = 2 * time.Second
	// At the gate, guards are given gateLease afresh each gatePeriod. They are ready if all
	// have had it within gateSlack.
	gateLease  = core.LeaseStep
	gatePeriod = time.Second
	gateSlack  = 3 * time.Second
	// toldTime bounds how far apart the guards and the pilot hear of one signal.
	toldTime = time.Second
)

// commandsName is the variable that gives a guard the folder of Slurm's commands.
const commandsName = jobenv.SlurmsCommands

// guards is the pilot's side of its guards. It is used only on the loop.
type guards struct {
	nodes  int
	orders chan string
	// steady is set once they have been sent that word.
	steady bool
	// grace is the one that they have been sent.
	grace time.Duration
	// said has, for each word, the number with which each node last said it.
	said map[string]map[string]int64
	// dismissed has the nodes that have left the job.
	dismissed map[string]bool
	// mark is when the last one was sent, and marked is when all were known to have had it in time, or zero.
	mark, marked core.Time
	// until is the last deadline that was sent.
	until core.Time
	// toldAt is when the first of those under toldWord said so, and toldFirst its node.
	toldAt    core.Time
	toldFirst string
	// forsaken is the first node to say aloneWord, and forsakenAt is no later than it did.
	forsaken   string
	forsakenAt core.Time
	// lost is set once srun has ended, and deserter if one of the guards had fallen silent before that.
	lost     bool
	deserter string
}

// outOfTheWay is srun's --external-launcher, in a form that versions before 23.11 pass over. Later
// ones start no step that is to fill its nodes beside any other kind, even one with --overlap.
const outOfTheWay = "SLURM_EXTERNAL_LAUNCHER=1"

// onEveryNode returns the srun that gives each of the job's nodes a role.
func onEveryNode(ticket *wire.PilotTicket, nodes int, role, dir string) (*exec.Cmd, error) {
	program, err := os.Executable()
	// With --overlap it takes nothing from the script's own steps.
	srun := exec.Command(filepath.Join(ticket.Commands, "srun"), "--overlap", fmt.Sprint("--nodes=", nodes), fmt.Sprint("--ntasks=", nodes),
		"--ntasks-per-node=1", "--cpu-bind=none", "--mpi=none", "--wait=0", "--kill-on-bad-exit=0", "--job-name=tutti-"+role,
		program, Word, role, dir)
	srun.Env = append(os.Environ(), commandsName+"="+ticket.Commands)
	// A signal for the whole job goes to the batch script's group, and srun would kill its tasks for it.
	srun.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return srun, err
}

// startGuards runs a step on every node, which also gets their prologs out of the way before the start.
func startGuards(dir string, ticket *wire.PilotTicket, roll *roll, post func(func()), fail func(why string)) (*guards, error) {
	g := &guards{nodes: len(roll.nodes), orders: make(chan string, 1024), said: map[string]map[string]int64{}, dismissed: map[string]bool{}}
	srun, err := onEveryNode(ticket, g.nodes, guardWord, dir)
	if err != nil {
		return nil, err
	}
	var complaint strings.Builder
	srun.Stderr, srun.Env = &complaint, append(srun.Env, bridgeVariable(ticket), outOfTheWay)
	input, err := srun.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, words, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer words.Close()
	// It has the reading end too. If the pilot died, a later srun would die at the first guard's next word, and have the others killed unswept.
	srun.Stdout, srun.ExtraFiles = words, []*os.File{output}
	if err := srun.Start(); err != nil {
		return nil, errors.Join(err, output.Close())
	}
	ended := make(chan struct{})
	go func() {
		for beats := time.Tick(beatPeriod); ; {
			select {
			case <-beats:
				fmt.Fprintln(input, beatWord, ticket.NodeTimeout)
			case order := <-g.orders:
				fmt.Fprintln(input, order)
			case <-ended:
				return
			}
		}
	}()
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			var node, word string
			var number int64
			if _, err := fmt.Sscan(lines.Text(), &node, &word, &number); err != nil {
				continue // A site's task prolog may print too.
			}
			if roll.hear(node); word == beatWord {
				roll.timeBeat(node, time.Duration(number), watchdog.Now())
			} else {
				post(func() { g.hear(node, word, number) })
			}
		}
		_ = output.Close() // It was only read.
		err := srun.Wait()
		close(ended)
		post(func() {
			g.lost, g.deserter = true, roll.deserter(ownNode())
			fail(fmt.Sprintf("its guards ended (%v): %.300s", err, strings.Join(strings.Fields(complaint.String()), " ")))
		})
	}()
	return g, nil
}

func (g *guards) hear(node, word string, number int64) {
	if g.dismissed[node] {
		return
	}
	if g.said[word] == nil {
		g.said[word] = map[string]int64{}
		if word == toldWord {
			g.toldAt, g.toldFirst = watchdog.Now(), node
		}
	}
	g.said[word][node] = number
	if word == aloneWord && g.forsaken == "" {
		g.forsaken, g.forsakenAt = node, g.mark+core.Time(number)
	}
}

// dismiss has the guards do without some nodes.
func (g *guards) dismiss(nodes []string) {
	g.nodes -= len(nodes)
	for _, node := range nodes {
		g.dismissed[node] = true
		for _, said := range g.said {
			delete(said, node)
		}
	}
	if told := slices.Sorted(maps.Keys(g.said[toldWord])); told == nil {
		delete(g.said, toldWord)
	} else if g.dismissed[g.toldFirst] {
		g.toldFirst = told[0]
	}
}

// least returns the least number with which every guard has said a word, or -1.
func (g *guards) least(word string) int64 {
	if len(g.said[word]) < g.nodes {
		return -1
	}
	least := int64(core.Never)
	for _, number := range g.said[word] {
		least = min(least, number)
	}
	return least
}

// order drops a line if srun has stopped reading. The guards then keep the deadline that they have.
func (g *guards) order(word string, number int64) {
	select {
	case g.orders <- fmt.Sprint(word, " ", number):
	default:
	}
}

// synchronise takes the guards' next step toward a mark that all have had in time, and reports whether they have one.
func (g *guards) synchronise() bool {
	switch now := watchdog.Now(); {
	case g.lost || g.least(hereWord) < 0:
		return false
	case g.marked == 0 && now > g.mark.Add(markTime):
		g.mark = now
		g.order(markWord, int64(now))
		return false
	}
	if g.marked == 0 && g.least(markWord) == int64(g.mark) {
		g.marked = watchdog.Now()
	}
	return g.marked != 0
}

// terminateBefore gives a time that is no later on any guard's clock than on the pilot's. Guards with no mark yet can tell none.
func (g *guards) terminateBefore(at core.Time) {
	if g.marked == 0 {
		g.order(signalWord, int64(syscall.SIGTERM))
	} else {
		g.order(stopWord, int64(at-g.marked))
	}
}

// terminateOverdue does that on the nodes that Slurm's own signal has not reached.
func (g *guards) terminateOverdue(at core.Time) {
	if g.marked != 0 {
		g.order(overdueWord, int64(at-g.marked))
	}
}

// stayReady keeps the guards on a short lease before the start, and reports whether they are ready for it.
func (g *guards) stayReady() bool {
	if !g.synchronise() {
		return false
	}
	now := watchdog.Now()
	if now.Add(gateLease) >= g.until.Add(gatePeriod) {
		g.allow(now.Add(gateLease))
	}
	return g.allowed() >= now.Add(gateLease-gateSlack)
}

// allow puts the guards' deadline off to a time on the pilot's clock.
func (g *guards) allow(until core.Time) {
	if until > g.until {
		g.until = until
		g.order(untilWord, int64(until-g.mark))
	}
}

// allowed returns the deadline that every guard is known to have.
func (g *guards) allowed() core.Time { return g.mark + core.Time(g.least(untilWord)) }

// toldHere reports whether the guard on the pilot's own node has had SIGTERM. Slurm signals a
// job or a step on every node, and a machine that shuts down only what is on it.
func (g *guards) toldHere() bool {
	_, told := g.said[toldWord][ownNode()]
	return told
}

// stay has the guards go on after a SIGTERM that did not end the job.
func (g *guards) stay() {
	delete(g.said, toldWord)
	g.order(stayWord, 0)
}

func (g *guards) tellGrace(grace time.Duration) {
	if grace > max(g.grace, core.KillGrace) {
		g.grace = grace
		g.order(graceWord, int64(grace))
	}
}

func (g *guards) sweep() { g.order(sweepWord, 0) }

func (g *guards) allSwept() bool { return g.least(sweepWord) >= 0 }
