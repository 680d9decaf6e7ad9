// Package sbatch reads a job as Slurm's sbatch does: from its command line, from
// SBATCH_* variables, and from the #SBATCH lines of a script. What Slurm accepts
// means the same here, or is named in a warning if it is harmless, or is refused.
package sbatch

import (
	"cmp"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/frontend/jobfile"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
)

// A Request is one call of sbatch.
type Request struct {
	// Args are options, and then a script and its arguments.
	Args []string
	// Stdin holds the script if Args has none.
	Stdin io.Reader
	// Name is set if the call is not sbatch's but Tutti's, and names what Stdin reads.
	Name string
	// Interactive is set if a command follows the options, and no script. It begins the variables that stand for SBATCH_*.
	Interactive string
	Env         []string
	// Process is the caller. Without one, the script gets the usual umask and the node's limits.
	Process *jobenv.Process
	// Dir is the current folder, as an absolute path.
	Dir  string
	Now  time.Time
	Site Site
	// Pieces, if there are any, replace what the options say about nodes. Each
	// gets the script, unless it has one.
	Pieces []*tuttiv1.Piece
	// NotExclusive overrides the option exclusive, which has no opposite.
	NotExclusive bool
	// Trail, if it is set, is filled in as far as the reading gets.
	Trail *Trail
}

// A Trail has what it takes to find the job that the same request made at another time.
type Trail struct {
	// Script is the text that was read.
	Script string
	// Schedulers are those that the job could go to, if that depends on the site's nodes or on which clusters answer.
	Schedulers []string
}

// A Job is a request as it was understood. The scheduler has yet to check it.
type Job struct {
	// Spec is nil if Help or Version is set.
	Spec *tuttiv1.JobSpec
	// Warnings may quote control characters from the script.
	Warnings []string
	// Command is that of an interactive job, if it has one.
	Command []string
	// Patience bounds its wait for nodes, unless it is zero.
	Patience time.Duration

	Parsable, Wait, Quiet, TestOnly, Help, Version bool
	// NamedCluster is set if --clusters was given.
	NamedCluster bool
}

// Read makes a job of a request. An error wraps the one from Site.Describe, or
// else is the fault of the request, and starts with the line to blame. If the trail
// has schedulers, an error comes with a job that lacks only its spec.
func Read(request Request) (*Job, error) {
	r := &reader{Request: request, described: map[string]Cluster{}}
	r.Trail = cmp.Or(r.Trail, &Trail{})
	given, rest := r.scan(wordsOf(r.Args), fromCommandLine)
	if first := given[0]; r.err == nil && (first.has("help") || first.has("version")) {
		return &Job{Help: first.has("help"), Version: first.has("version")}, nil
	}
	var command []string
	for ; r.Interactive != "" && len(rest) > 0; rest = rest[1:] {
		command = append(command, rest[0].text)
	}
	name, script := r.load(given, rest)
	if r.err != nil {
		return nil, r.err
	}
	r.Trail.Script = script.Text
	parts := r.parts(name, script.Text, given)
	if r.err != nil {
		return nil, r.err
	}
	whole := r.whole(parts)
	r.parents = len(parts) > 1 || whole.has("book") || whole["reservation"].value != "" || whole.has("urgent")
	spec := r.spec(whole, parts, filepath.Base(name))
	r.addPieces(spec, whole, parts, script)
	spec.Limit = r.limit(parts, spec.Pieces).Seconds()
	job := &Job{
		Patience:     r.patience(whole),
		NamedCluster: parts[0].has("clusters"),
		Parsable:     whole.has("parsable"), Wait: whole.has("wait"), Quiet: whole.has("quiet"), TestOnly: whole.has("test-only"),
	}
	if r.err != nil {
		return job, r.err
	}
	job.Spec, job.Warnings, job.Command = spec, r.warnings, command
	return job, nil
}

// load returns the script, and what to call it.
func (r *reader) load(given []part, rest []word) (name string, script *tuttiv1.Script) {
	script = &tuttiv1.Script{}
	for _, w := range rest[min(1, len(rest)):] {
		script.Args = append(script.Args, w.text)
	}
	var wrap setting
	for _, p := range given {
		wrap = cmp.Or(p["wrap"], wrap)
	}
	switch {
	case r.err != nil:
	case r.Interactive != "" && wrap.option != nil:
		r.fail("", "--wrap is for sbatch; give the command after the options")
	case r.Interactive != "":
		name, script.Text = "interactive", "#!/bin/sh\n"
	case wrap.option != nil && len(rest) > 0:
		r.fail("", "--wrap does not go with a script or arguments, such as %.40q; quote the whole command", rest[0].text)
	case wrap.option != nil:
		// The command follows a no-op, so that no directive in it counts.
		name, script.Text = "wrap", "#!/bin/sh\n:\n"+wrap.value+"\n"
	case len(rest) == 0 || rest[0].text == "-":
		name = cmp.Or(r.Name, "sbatch")
		script.Text, r.err = jobfile.ReadScript("the script", r.Stdin)
	default:
		name = rest[0].text
		script.Text, r.err = jobfile.LoadScript(jobenv.Within(r.Dir, name))
		script.File = FileOf(r.Dir, name)
	}
	if strings.TrimSpace(script.Text) == "" {
		r.fail("", "the script is empty")
	} else if !strings.HasPrefix(strings.TrimSpace(script.Text), "#!") {
		r.warn(name, "there is no #! line, so /bin/sh runs the script")
	}
	return name, script
}

// FileOf returns the path to show for a script's file, or "" if a job cannot carry it.
func FileOf(dir, name string) string {
	path := jobenv.Within(dir, name)
	if jobspec.CheckPath(path) != nil {
		return ""
	}
	return path
}

// parts lays the environment over the script's directives, and the command line
// over both, for each part of the job.
func (r *reader) parts(name, script string, given []part) []part {
	words, foreign := r.header(name, script)
	directives, _ := r.scan(words, fromScript)
	r.doubtIDs(name, script)
	environment := r.environment()
	hoist(given)
	parts := make([]part, max(len(given), len(directives)))
	if len(parts) > jobspec.MaxPieces {
		r.fail(name, "the job has %d parts, over the limit of %d", len(parts), jobspec.MaxPieces)
		return nil
	}
	for i := range parts {
		p := part{}
		if i > 0 {
			p = parts[i-1].heirlooms()
		}
		if i < len(directives) {
			maps.Copy(p, directives[i])
		}
		maps.Copy(p, environment)
		// As in Slurm, the command line's last part goes on to cover the rest.
		maps.Copy(p, given[min(i, len(given)-1)])
		r.vet(p)
		parts[i] = p
	}
	if foreign != "" && !parts[0].has("ignore-pbs") {
		report := r.warn
		if len(words) == 0 && r.Name == "" {
			report = r.fail
		}
		report(foreign, "Slurm would translate #PBS and #BSUB lines, and Tutti does not; use #SBATCH lines, or give --ignore-pbs")
	}
	return parts
}

// hoist gives the first part of a command line the script's options that only later parts have.
// People write those last, next to the script's name, and Slurm takes them from there.
func hoist(given []part) {
	for _, later := range slices.Backward(given[1:]) {
		for _, name := range scriptOptions {
			if later.has(name) && !given[0].has(name) {
				given[0][name] = later[name]
			}
		}
	}
}

// heirlooms returns what the next part of a hetjob inherits about its nodes.
func (p part) heirlooms() part {
	next := part{}
	for _, name := range []string{"clusters", "mem", "distribution"} {
		if s, ok := p[name]; ok {
			s.source = fromEarlierPart
			next[name] = s
		}
	}
	return next
}

// vet reports the settings that cannot be honoured.
func (r *reader) vet(p part) {
	for _, s := range p.inOrder() {
		switch {
		case s.refused != "" && (s.value != "" || s.takes == nothing):
			r.fail(s.at, "%s cannot be honoured: %s", s, s.refused)
		case s.ignored != "":
			r.warn(s.at, "--%s is ignored: %s", s.name, s.ignored)
		case s.name == "distribution" && !slices.Contains(Orders, OrderOf(s.value)):
			r.warn(s.at, "%s is ignored: tasks are laid out in blocks, unless it is cyclic", s)
		case s.source != fromScript:
		case s.name == "wrap" || s.name == "help" || s.name == "version":
			r.warn(s.at, "--%s is ignored in a script", s.name)
		case s.takes == text && (strings.Contains(s.value, "$") || strings.HasPrefix(s.value, "~")):
			r.warn(s.at, "%s is taken as it is written, as in Slurm: a directive expands no $ or ~", s)
		}
	}
}
