package load

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"tutti/check/record"
)

// run runs a user's command, and returns what it printed and its exit code.
func (p *player) run(who *person, call *record.Call, input, program string, args ...string) (string, int) {
	ctx, cancel := context.WithTimeout(p.living, time.Minute)
	defer cancel()
	var printed, complaint bytes.Buffer
	command := exec.CommandContext(ctx, program, args...)
	command.Env = p.environment(who)
	command.Dir, command.Stdin, command.Stdout, command.Stderr = "/", strings.NewReader(input), &printed, &complaint
	if call.Unread {
		full, _ := os.OpenFile("/dev/full", os.O_WRONLY, 0) // Without it the answer is not lost, and the judge sees a second job.
		defer full.Close()
		command.Stdout = full
	}
	if err := command.Run(); err != nil {
		call.Outcome, call.Error, call.Printed = record.Unknown, fmt.Sprint(err, ": ", &complaint), printed.Len() > 0
	}
	return printed.String(), command.ProcessState.ExitCode()
}

func (p *player) environment(who *person) []string {
	return []string{"TUTTI_CREDENTIAL=" + who.credential, "HOME=" + p.Out, "PATH=/usr/bin:/bin", "CUDA_VISIBLE_DEVICES=9"}
}

// viaCLI makes a call with the tutti command. It submits only plain jobs.
func (p *player) viaCLI(who *person, call *record.Call) {
	switch call.Op {
	case record.Revoke:
		p.run(who, call, "", p.Tutti, "revoke", call.Name, "--dir", p.keys())
		return
	case record.Backup:
		p.run(who, call, "", p.Tutti, "backup", filepath.Join(p.Out, call.Name), "--dir", p.Site)
		return
	}
	id := fmt.Sprint(call.ID)
	args := map[string][]string{
		record.Get: {"show", id}, record.Cancel: {"cancel", id}, record.Queue: {"queue"}, record.Usage: {"usage"},
	}[call.Op]
	if ask := call.Ask; ask != nil {
		piece := ask.Pieces[0]
		args = []string{
			"submit", "--key", ask.Name, "--name", ask.Name, "--account", ask.Account, "--limit", fmt.Sprint(ask.Limit, "s"),
			"--cluster", piece.Cluster, "--nodes", fmt.Sprint(piece.Nodes), "--gpus", fmt.Sprint(piece.GPUs),
			"--output", "/dev/null", "--command", p.command(ask, piece),
		}
	}
	printed, code := p.run(who, call, "", p.Tutti, append(args, "--json", "--timeout", fmt.Sprintf("%.3fs", max(call.Patience, 0.001)))...)
	switch code {
	case 0:
		p.readJSON(call, printed)
	case 2, 3:
		call.Outcome = record.Refused
	case 4:
		call.Outcome, call.Code = record.Refused, "not_found"
	case 7:
		call.Outcome, call.Code = record.Refused, record.Expired
	case 5:
		call.Outcome = record.Unavailable
	}
}

func (p *player) readJSON(call *record.Call, printed string) {
	var rows []struct {
		ID          uint64
		Array       uint64 `json:"array_id"`
		Name, State string
		Start       float64
		NodeHours   float64 `json:"node_hours"`
	}
	if strings.HasPrefix(printed, "{") {
		printed = "[" + printed + "]"
	}
	if err := json.Unmarshal([]byte(printed), &rows); err != nil {
		call.Outcome, call.Error = record.Refused, err.Error()
	}
	for _, row := range rows {
		if call.Op == record.Usage {
			call.NodeSeconds += row.NodeHours * 3600
		} else {
			call.Jobs = append(call.Jobs, p.sighting(row.ID, row.Array, row.Name, row.State, row.Start))
		}
	}
}

// viaSlurm makes a call with one of Slurm's commands, whose failures say nothing of what has changed.
func (p *player) viaSlurm(who *person, call *record.Call) {
	var script string
	if call.Ask != nil {
		script = p.batchScript(call.Ask)
	}
	command := map[string][]string{
		record.Submit: {"sbatch", "--repeat", "--parsable"},
		record.Cancel: {"scancel", fmt.Sprint(call.ID)},
		record.Queue:  {"squeue", "-h", "-r", "-o", "%A|%T|%r|%j"},
		record.All:    {"sacct", "-a", "-n", "-P", "-X", "--array", "-S", "2000-01-01", "-o", "JobIDRaw,State,Reason,JobName"},
		record.Nodes:  {"sinfo", "-h", "-N", "-o", "%N|%T"},
	}[call.Op]
	if call.Ask != nil && call.Ask.Plain {
		command = []string{"sbatch", "--parsable"}
	}
	printed, code := p.run(who, call, script, filepath.Join(p.Out, "slurm", command[0]), command[1:]...)
	if code != 0 {
		return
	}
	for line := range strings.Lines(printed) {
		fields := strings.FieldsFunc(strings.ToLower(line), func(r rune) bool { return strings.ContainsRune("|; \n", r) })
		id, _ := strconv.ParseUint(fields[0], 10, 64) // The judge knows no job 0.
		switch call.Op {
		case record.Nodes:
			if call.Nodes = append(call.Nodes, fields[0]); strings.HasPrefix(fields[1], "drain") {
				call.Drained = append(call.Drained, fields[0])
			}
		case record.Submit:
			call.Jobs = []record.Seen{{ID: id, Name: call.Name}}
		default:
			if slices.Contains(fields, "nodenotresponding") {
				fields[1] = record.Unsure
			} else if fields[1] == "deadline" && strings.HasPrefix(fields[len(fields)-1], datedPrefix) {
				fields[1] = record.Failed
			}
			call.Jobs = append(call.Jobs, record.Seen{ID: id, State: fields[1], Name: fields[len(fields)-1]})
		}
	}
}

// batchScript writes a plain job, an array or a hetjob for sbatch.
func (p *player) batchScript(ask *record.Ask) string {
	lines := []string{fmt.Sprintf("-J %s -A %s -t %d -o %s --open-mode=append", ask.Name, ask.Account, int(ask.Limit/60), p.output())}
	if ask.NoRequeue {
		lines = append(lines, "--no-requeue")
	}
	if ask.Tasks > 0 {
		lines = append(lines, fmt.Sprintf("--array=0-%d%%%d", ask.Tasks-1, ask.Throttle))
	}
	for i, piece := range ask.Pieces {
		if i > 0 {
			lines = append(lines, "hetjob")
		}
		if lines = append(lines, fmt.Sprintf("-M %s -N %d", piece.Cluster, piece.Nodes)); piece.GPUs > 0 {
			lines = append(lines, "--gpus-per-node=1")
		}
	}
	return "#!/bin/sh\n#SBATCH " + strings.Join(lines, "\n#SBATCH ") + "\n" + p.command(ask, ask.Pieces[0])
}
