package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/frontend/jobfile"
	"tutti/internal/frontend/sbatch"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/text/term"
)

// fromScript returns the job for a script and its arguments.
func (f *specFlags) fromScript(v *userVerb, s sbatch.Site, args []string) (*tuttiv1.JobSpec, error) {
	if f.set.Changed("command") {
		return nil, errors.New("--command does not go with a script; quote a command of several words")
	}
	var text, name string
	var err error
	if args[0] == "-" {
		text, err = jobfile.ReadScript("the script", v.stdin)
	} else {
		name = args[0]
		text, err = jobfile.LoadScript(name)
	}
	if errors.Is(err, fs.ErrNotExist) && filepath.Ext(name) == "" {
		return nil, fmt.Errorf("%w; to run a program and not a script, use --command %.80q", err, strings.Join(args, " "))
	}
	if err != nil {
		return nil, err
	}
	f.given = append(f.given, "script="+text)
	request := sbatch.Request{
		Args: slices.Concat(f.asSbatch(), []string{"-"}, args[1:]), Stdin: strings.NewReader(text), Name: cmp.Or(name, "stdin"), Site: s, Trail: &f.trail,
		NotExclusive: f.set.Changed("exclusive") && !f.piece.Exclusive,
	}
	if sbatch.HasDirectives(text) {
		request.Env, request.Process = f.environment(v, f.job.User), jobenv.Self()
		job, err := f.readSbatch(v, request)
		if err != nil {
			return nil, err
		}
		f.slurm = *job
		for piece := range jobspec.EveryOption(job.Spec.Pieces) {
			piece.GpuType = cmp.Or(f.piece.GpuType, piece.GpuType)
			piece.OnNodeLoss = cmp.Or(f.piece.OnNodeLoss, piece.OnNodeLoss)
		}
		nameFile(job.Spec, text, name)
		return job.Spec, nil
	}
	// A script without directives gets only Slurm's defaults, for what the flags leave out.
	var limit float64
	if !f.set.Changed("limit") || len(f.pieces) == 0 && f.piece.Cluster == "" && len(s.Clusters) > 1 {
		job, err := f.readSbatch(v, request)
		if err != nil {
			return nil, err
		}
		limit, f.piece.Cluster = job.Spec.Limit, cmp.Or(f.piece.Cluster, job.Spec.Pieces[0].Cluster)
	}
	spec, err := f.fromFlags(s, text, true, args[1:]...)
	if err == nil && name != "" {
		spec.Name = filepath.Base(name)
	}
	if err == nil {
		spec.Limit = limit
		nameFile(spec, text, name)
	}
	return spec, err
}

// nameFile notes where a script's text came from, unless that is standard input.
func nameFile(spec *tuttiv1.JobSpec, text, name string) {
	dir, err := os.Getwd()
	for _, piece := range spec.Pieces {
		if script := piece.Script; err == nil && name != "" && (script.Text == text || script.Hetjob) {
			script.File = sbatch.FileOf(dir, name)
		}
	}
}

func (f *specFlags) readSbatch(v *userVerb, request sbatch.Request) (job *sbatch.Job, err error) {
	if request.Dir, err = os.Getwd(); err != nil {
		return nil, err
	}
	if request.Pieces, err = f.givenPieces(); err != nil {
		return nil, err
	}
	request.Now = time.Now()
	if job, err = sbatch.Read(request); err != nil {
		f.slurm = *cmp.Or(job, &f.slurm)
		return nil, err
	}
	for _, warning := range job.Warnings {
		v.warn(warning)
	}
	return job, nil
}

// asSbatch spells the given flags as sbatch's options, if they bear on how the
// directives are read. The rest are laid over the result.
func (f *specFlags) asSbatch() (args []string) {
	p := &f.piece
	for _, each := range []struct {
		flag, option string
		value        any
	}{
		{"cluster", "clusters", p.Cluster}, {"nodes", "nodes", jobspec.NodesOf(&tuttiv1.Piece{Nodes: f.nodes.Least, MaxNodes: f.nodes.Most})}, {"cpus", "mincpus", p.Cpus},
		{"memory", "mem", fmt.Sprint(p.Memory, "B")}, {"storage", "tmp", fmt.Sprint(p.Storage, "B")},
		{"gpus", "gpus-per-node", strings.TrimPrefix(fmt.Sprint(p.GpuType, ":", p.Gpus), ":")}, {"gpus", "gpus", 0},
		{"feature", "constraint", strings.Join(p.Features, "&")},
		{"limit", "time", fmt.Sprintf("%.3fs", f.job.Limit)}, {"account", "account", f.job.Account},
		{"array", "array", f.job.Array.GetIndices()}, {"after", "dependency", ""}, {"reservation", "reservation", f.job.Reservation},
	} {
		if f.set.Changed(each.flag) {
			args = append(args, fmt.Sprint("--", each.option, "=", each.value))
		}
	}
	if p.Exclusive {
		args = append(args, "--exclusive")
	}
	if f.job.Book {
		args = append(args, "--book")
	}
	if f.job.Urgent {
		args = append(args, "--urgent")
	}
	return args
}

func (v *userVerb) warn(text string) { fmt.Fprintln(v.stderr, "tutti: warning:", term.Escape(text)) }

// warnOnce returns a way to warn that passes over what it has said before.
func (v *userVerb) warnOnce() func(texts ...string) {
	said := map[string]bool{}
	return func(texts ...string) {
		for _, text := range texts {
			if !said[text] {
				said[text] = true
				v.warn(text)
			}
		}
	}
}
