package sbatch

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/frontend/jobfile"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/text/units"
)

// defaultLimit is for a job that gives none. Slurm's default is the longest limit
// allowed, which here is a year, and would keep a job from ever backfilling.
const defaultLimit = units.Day

// standIn is the text of a hetjob's later parts, which only run what srun sends them.
const standIn = "# The script runs in the first part."

// scriptOptions count only in a hetjob's first part, where Slurm runs the script.
var scriptOptions = []string{"job-name", "output", "error", "input", "open-mode", "chdir", "export", "comment", "propagate", "get-user-env"}

// whole returns the settings that apply to all of a job: the first part's, and
// those that only a later part has.
func (r *reader) whole(parts []part) part {
	whole := part{}
	for i, p := range parts {
		for _, s := range p.inOrder() {
			first, repeated := whole[s.name]
			switch {
			case i > 0 && slices.Contains(scriptOptions, s.name):
				if !repeated || s.value != first.value {
					r.warn(s.at, "%s is ignored, because a hetjob takes it from its first part", s)
				}
			case !repeated:
				whole[s.name] = s
			case s.name == "reservation" && s.value != first.value:
				r.reject(s, "all parts run in one reservation, and an earlier part names %.40q", first.value)
			case s.name == "account" && s.value != first.value:
				r.reject(s, "all parts are charged to one account, and an earlier part names %.40q", first.value)
			}
		}
	}
	return whole
}

// spec returns the job without its pieces and its limit.
func (r *reader) spec(whole part, parts []part, name string) *tuttiv1.JobSpec {
	spec := &tuttiv1.JobSpec{
		Name: cmp.Or(whole["job-name"].value, name), Account: whole["account"].value, Comment: whole["comment"].value, Reservation: whole["reservation"].value,
		Held: whole.has("hold"), Book: whole.has("book"), Array: value(r, whole, "array", parseArray),
	}
	spec.Notify, spec.NotifyTo = r.notify(whole)
	spec.Urgent, spec.Preemptible = whole.has("urgent"), whole.has("preemptible")
	if whole.has("grace") {
		spec.Grace = new(value(r, whole, "grace", units.ParseDuration).Seconds())
	}
	if spec.Array != nil && len(parts) > 1 {
		r.reject(whole["array"], "a hetjob cannot be an array")
	}
	for _, s := range whole.inOrder() {
		if s.name == "requeue" || s.name == "no-requeue" {
			spec.NoRequeue = s.name == "no-requeue"
		}
	}
	kill := whole["kill-on-invalid-dep"]
	if spec.KeepWaiting = strings.EqualFold(kill.value, "no"); kill.value != "" && !spec.KeepWaiting && !strings.EqualFold(kill.value, "yes") {
		r.reject(kill, "give yes or no")
	}
	// The parts start together, so each waits for what any of them does.
	for _, p := range parts {
		for _, after := range value(r, p, "dependency", r.parseAfter) {
			if !slices.ContainsFunc(spec.After, func(d *tuttiv1.Dependency) bool { return proto.Equal(d, after) }) {
				spec.After = append(spec.After, after)
			}
		}
		begin := value(r, p, "begin", func(text string) (time.Time, error) { return ParseTime(text, r.Now) })
		spec.Begin = max(spec.Begin, float64(begin.UnixMilli())/1000)
		if end := value(r, p, "deadline", func(text string) (time.Time, error) { return ParseTime(text, r.Now) }); !end.IsZero() {
			spec.Deadline = min(cmp.Or(spec.Deadline, math.Inf(1)), float64(end.UnixMilli())/1000)
		}
	}
	return spec
}

// limit returns the longest of the parts' limits, and gives the pieces any that are shorter.
// As in Slurm, a part without one has that of the part before. The first has a later part's from the command line, or else the default.
func (r *reader) limit(parts []part, pieces []*tuttiv1.Piece) time.Duration {
	limits := make([]time.Duration, len(parts))
	for i, p := range parts {
		own := value(r, p, "time", ParseLimit)
		switch {
		case own == unlimited:
			own = r.describe(pieces[0].Cluster).MaxLimit
			r.warn(p["time"].at, "%s gives the longest limit that the site allows, %s", p["time"], units.FormatDuration(own))
		case own == 0 && i > 0:
			own = limits[i-1]
		case own == 0 && slices.ContainsFunc(parts, func(p part) bool { return p["time"].source == fromCommandLine }):
			// It gets the longest, once that is known.
		case own == 0:
			own = min(defaultLimit, r.describe(pieces[0].Cluster).MaxLimit)
			r.warn("", "no time limit is given%s, so it is %s; set one with -t", forFirst(parts), units.FormatDuration(own))
		}
		limits[i] = own
	}
	limit := slices.Max(limits)
	for i, own := range limits {
		if own != 0 && own < limit && len(r.Pieces) == 0 {
			pieces[i].Limit = own.Seconds()
		}
	}
	return limit
}

func forFirst(parts []part) string {
	if slices.ContainsFunc(parts, func(p part) bool { return p.has("time") }) {
		return " for the first part"
	}
	return ""
}

// addPieces gives a job at least one piece, even after an error.
func (r *reader) addPieces(spec *tuttiv1.JobSpec, whole part, parts []part, script *tuttiv1.Script) {
	r.direct(script, whole, spec.Array != nil)
	r.inherit(script, whole)
	exported, warnings := r.exported(whole["export"]), r.signals(parts)
	defer func() { r.placeAbroad(spec.Pieces, whole, exported) }()
	spec.Pieces = r.Pieces
	if len(r.Pieces) > 0 {
		script.Env, script.Warning = exported, warnings[0]
		r.fillPieces(script)
		return
	}
	placements := make([][]placement, len(parts))
	for i, p := range parts {
		a := r.ask(p)
		placements[i] = nowhere(a)
		if r.err == nil {
			placements[i] = r.place(p, a)
		}
	}
	r.trim(placements)
	variables := make([][]string, len(parts))
	for i, p := range parts {
		first, group := placements[i][0], i
		if len(parts) == 1 {
			group = -1
		}
		r.reportUnmet(p, first)
		spec.Pieces, variables[i] = append(spec.Pieces, first.Piece), first.variables(p, r.Site.Clusters)
		for n, o := range placements[i] {
			o.Tasks, o.CpusPerTask = int32(min(o.tasksOn(o.Piece), maxCount)), int32(o.cpusPerTask)
			if n > 0 {
				first.Or = append(first.Or, alternative(o.Piece, variables[i], o.variables(p, r.Site.Clusters), group))
			}
		}
	}
	groups := hetVariables(parts, variables)
	for i, piece := range spec.Pieces {
		piece.Script = script
		if i > 0 {
			piece.Script = &tuttiv1.Script{
				Text: standIn, Gid: script.Gid, Dir: script.Dir, File: script.File,
				Output: script.Output, Error: script.Error, Input: script.Input, Patterns: true,
			}
		}
		piece.Script.Env, piece.Script.Hetjob = slices.Concat(exported, variables[i], groups), len(parts) > 1
		piece.Script.Warning = warnings[i]
	}
}

// fillPieces gives the script to those of the request's own pieces that have none.
func (r *reader) fillPieces(script *tuttiv1.Script) {
	r.warn("", "--piece replaces what the script says about clusters, nodes, tasks, memory and GPUs")
	for _, piece := range r.Pieces {
		r.lookFor(piece.Cluster)
		if !r.mayName(piece.Cluster) {
			r.fail("", "%s", r.unknownCluster(piece.Cluster))
		}
		if piece.Script != nil {
			continue
		}
		if slices.ContainsFunc(piece.Or, func(other *tuttiv1.Piece) bool { return HasDirectives(other.Script.GetText()) }) {
			r.warn("", "the #SBATCH lines of an alternative's own script are not read")
		}
		piece.Script = proto.CloneOf(script)
		jobfile.PassOnSettings(piece)
	}
}

// direct gives the script its folder and its files.
func (r *reader) direct(script *tuttiv1.Script, whole part, array bool) {
	file := func(name string) string {
		if strings.EqualFold(whole[name].value, "none") {
			return "/dev/null"
		}
		return whole[name].value
	}
	output := "slurm-%j.out"
	if array {
		output = "slurm-%A_%a.out"
	}
	script.Dir, script.Patterns = jobenv.Within(r.Dir, whole["chdir"].value), true
	script.Output, script.Error, script.Input = cmp.Or(file("output"), output), file("error"), file("input")
	script.Append = value(r, whole, "open-mode", func(mode string) (bool, error) {
		switch strings.ToLower(mode) {
		case "a", "append":
			return true, nil
		case "t", "trunc", "truncate":
			return false, nil
		}
		return false, errors.New("give append or truncate")
	})
}
