package batchjob

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/pilot"
	"tutti/internal/scripts/watchdog"
)

// longestComment is the most that Slurm takes.
const longestComment = 1024

// command returns one of Slurm's, without the job's own variables, which would change what it does.
func command(ctx context.Context, commands, name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, filepath.Join(commands, name), args...)
	cmd.Env, cmd.Dir = []string{}, "/"
	if conf, set := os.LookupEnv("SLURM_CONF"); set {
		cmd.Env = []string{"SLURM_CONF=" + conf}
	}
	return cmd
}

// query runs a command that changes nothing. A signal for the job's processes reaches it too, and it is then run again.
func query(ctx context.Context, commands, name string, args ...string) ([]byte, error) {
	return outlastSignals(func() *exec.Cmd { return command(ctx, commands, name, args...) })
}

func outlastSignals(next func() *exec.Cmd) (output []byte, err error) {
	const tries = 10
	for range tries {
		if output, err = next().Output(); !diedOfSignal(err) {
			break
		}
	}
	return output, err
}

func diedOfSignal(err error) bool {
	exit, ran := errors.AsType[*exec.ExitError](err)
	return ran && !exit.Exited()
}

// fileReceipt submits a job that never starts, with a receipt as its comment, unless Slurm has one.
func fileReceipt(ticket *wire.PilotTicket, receipt *wire.PilotReceipt) pilot.Filing {
	if ticket.AddressFile != "" {
		return writeReceipt(ticket, receipt)
	}
	run := func(name string, args ...string) ([]byte, error) {
		cmd := command(context.Background(), ticket.Commands, name, args...)
		cmd.Stdin = strings.NewReader(EmptyScript)
		return cmd.Output()
	}
	name := ticket.Name + pilot.ReceiptSuffix
	// With --user, squeue lists nothing while the node cannot look its users up.
	own := fmt.Sprintf("[%d]", os.Getuid())
	switch states, err := run("squeue", "--noheader", "--all", "--states=all", "--name="+name, "--format=[%U]%T"); {
	case err != nil:
		return pilot.NoAnswer
	case strings.Contains(string(states), own+"PENDING"):
		return pilot.Found
	case strings.Contains(string(states), own):
		return pilot.Taken
	}
	receipt.Job, _ = strconv.ParseUint(os.Getenv("SLURM_JOB_ID"), 10, 64) // Without it, the reaper goes by the name.
	text, err := protojson.Marshal(receipt)
	if len(text) > longestComment {
		brief := proto.CloneOf(receipt)
		brief.Share.Output, brief.Share.Error, brief.Share.Files = "", "", nil
		text, err = protojson.Marshal(brief)
	}
	if err != nil {
		return pilot.Refused
	}
	args := []string{
		"--hold", "--begin=now+520weeks", "--time=1", "--mem=1", "--no-requeue", "--output=/dev/null", "--job-name=" + name,
		"--nodes=" + os.Getenv("SLURM_JOB_NUM_NODES"), "--partition=" + os.Getenv("SLURM_JOB_PARTITION"), "--comment=" + string(text),
	}
	if account := os.Getenv("SLURM_JOB_ACCOUNT"); account != "" {
		args = append(args, "--account="+account)
	}
	if qos := os.Getenv("SLURM_JOB_QOS"); qos != "" {
		args = append(args, "--qos="+qos)
	}
	if ticket.Gpus > 0 {
		args = append(args, fmt.Sprint("--gres=gpu:", ticket.Gpus))
	}
	if _, err := run("sbatch", args...); err == nil {
		return pilot.Made
	} else if !diedOfSignal(err) && controllerIsUp(ticket.Commands) {
		return pilot.Refused
	}
	return pilot.NoAnswer
}

// writeReceipt is for a plain account, whose bridge may never return to cancel a job. It reads the folder of the address file instead.
func writeReceipt(ticket *wire.PilotTicket, receipt *wire.PilotReceipt) pilot.Filing {
	receipt.Job, _ = strconv.ParseUint(os.Getenv("SLURM_JOB_ID"), 10, 64) // It only names the errand that removes the file.
	path := filepath.Join(filepath.Dir(ticket.AddressFile), ticket.Name+pilot.ReceiptSuffix)
	text, err := protojson.Marshal(receipt)
	if err != nil {
		return pilot.Refused
	}
	draft, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err != nil {
		return pilot.Refused
	}
	if _, err = draft.Write(text); errors.Join(err, draft.Close()) != nil || os.Rename(draft.Name(), path) != nil {
		_ = os.Remove(draft.Name()) // It would only take room.
		return pilot.Refused
	}
	return pilot.Taken // It is on disk, so there is no save to wait for.
}

// leaveInFolder leaves word of an exit with 0 in the script's working folder too, in case this node is cut off
// from Slurm. One that the pilot has reason to doubt is a loss there, for which the workflow is held.
func (f *flight) leaveInFolder(receipt *wire.PilotReceipt) {
	end, found := proto.CloneOf(receipt.Share), receipt.Findings
	completed := end.Outcome == wire.Outcome_OUTCOME_COMPLETED && !end.Killed
	if f.left != nil || f.scripts == nil || f.scripts.order == nil || !completed && !found.GetExitedWithZero() {
		return
	}
	if found.GetBasis() != wire.Basis_BASIS_UNSPECIFIED {
		end.Outcome = wire.Outcome_OUTCOME_NODE_FAILURE
	}
	task := f.scripts.order.Task
	word := agent.BlankReceipt(f.incarnation, f.ticket.Job, task, task.Script)
	word.Exit, f.left = end, make(chan func(), 1)
	go func() { f.left <- watchdog.LeaveReceipt(word) }()
}

// removeFromFolder is for a pilot that is about to exit, which it does only once the bridge or Slurm has answered.
func (f *flight) removeFromFolder() {
	if f.left != nil {
		(<-f.left)()
	}
}

func controllerIsUp(commands string) bool {
	output, _ := query(context.Background(), commands, "scontrol", "ping") // Only what it prints tells.
	return strings.Contains(string(output), " is UP")
}
