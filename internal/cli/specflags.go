package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/frontend/jobfile"
	"tutti/internal/frontend/sbatch"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/text/units"
)

// specFlags are the flags of submit and plan, which describe a job.
type specFlags struct {
	set *pflag.FlagSet
	// job holds the settings that override a workflow file's.
	job tuttiv1.JobSpec
	// piece is the only piece of an ordinary job.
	piece                   tuttiv1.Piece
	nodes                   jobfile.Nodes
	runtime, grace          float64
	pieces, env, after      []string
	command, output, folder string
	cleanEnv                bool
	warning                 *tuttiv1.Warning
	serviceExit             tuttiv1.ServiceExit
	// slurm is what the script's #SBATCH lines came to, if it has any.
	slurm sbatch.Job
	// given has what was typed for the flags with a syntax of their own, and the files that have been read.
	given []string
	trail sbatch.Trail
	// interactive gives every piece a script, for its folder and variables.
	interactive bool
}

// pieceFlags describe the only piece, so they do not go with several.
var pieceFlags = []string{"cluster", "nodes", "cpus", "memory", "gpus", "gpu-type", "storage", "feature", "exclusive", "on-node-loss"}

func addSpecFlags(set *pflag.FlagSet) *specFlags {
	f := &specFlags{set: set}
	count := func(n *int32) pflag.Value { return typedFlag[int32]{n, jobfile.ParseCount, nil} }
	size := func(n *int64) pflag.Value { return typedFlag[int64]{n, units.ParseSize, nil} }
	seconds := func(text string) (float64, error) {
		d, err := units.ParseDuration(text)
		return d.Seconds(), err
	}
	f.nodes.Least = 1
	set.VarP(typedFlag[float64]{&f.job.Limit, seconds, nil}, "limit", "t", "the time limit, a `duration` such as 90m, 2h30m, 7d or 1-12:00:00")
	set.StringVarP(&f.piece.Cluster, "cluster", "M", "", "the `cluster` of an ordinary job, or several with commas for whichever starts it first")
	set.VarP(typedFlag[jobfile.Nodes]{&f.nodes, jobfile.ParseNodes, nil}, "nodes", "N", "the `count` of nodes, or a range such as 4-16 (default 1)")
	set.Var(count(&f.piece.Cpus), "cpus", "the least `count` of CPUs on each node")
	set.Var(size(&f.piece.Memory), "memory", "the least memory on each node, a `size` such as 512G")
	set.Var(count(&f.piece.Gpus), "gpus", "the least `count` of GPUs on each node")
	set.StringVar(&f.piece.GpuType, "gpu-type", "", "the `type` of those GPUs")
	set.Var(size(&f.piece.Storage), "storage", "the least local storage on each node, a `size`")
	set.StringSliceVar(&f.piece.Features, "feature", nil, "a `feature` that each node must have; may be repeated")
	set.BoolVar(&f.piece.Exclusive, "exclusive", false, "take whole machines, even if slices would do")
	set.Var(typedFlag[tuttiv1.NodeLoss]{&f.piece.OnNodeLoss, jobspec.ParseNodeLoss, nil}, "on-node-loss", "`what` follows the loss of a node: requeue (the default), replace or continue")
	set.StringArrayVar(&f.pieces, "piece", nil, "one `piece` of a workflow, as corvid:64[,gpus=4][,script=FILE][,or=fenwick:128]...; repeat it")
	set.StringVar(&f.command, "command", "", "shell `commands` to run, in place of a script")
	set.StringVarP(&f.job.Name, "name", "J", "", "the job's `name` (default: that of its file)")
	set.StringVarP(&f.output, "output", "o", "", "the `file` for the script's output, in which %j is the job's id")
	set.StringVarP(&f.folder, "chdir", "D", "", "the `folder` to run in (default: the current one)")
	set.StringArrayVar(&f.env, "env", nil, "set `NAME=value` for the script; may be repeated")
	set.BoolVar(&f.cleanEnv, "clean-env", false, "do not pass your own variables and resource limits to the script")
	set.Var(typedFlag[float64]{&f.job.Begin, jobfile.ParseBegin, nil}, "begin", "start no earlier than this `time`: +2h, 18:30 or \"2027-03-01 18:30\"")
	set.Var(typedFlag[float64]{&f.job.Deadline, jobfile.ParseBegin, nil}, "deadline", "fail, and do not start, once the limit would run past this `time`")
	set.Var(typedFlag[float64]{&f.job.MaxIdle, seconds, nil}, "max-idle", "on a plain Slurm account, the longest `duration` that a piece may idle for its partners")
	set.StringVar(&f.job.Reservation, "reservation", "", "run in your account's reservation of this `name`")
	set.BoolVar(&f.job.FixedStart, "fixed-start", false, "never move a workflow's promised start earlier")
	set.BoolVar(&f.job.Book, "book", false, "book a firm start at --begin, if your account has that right")
	set.BoolVar(&f.job.Urgent, "urgent", false, "stop preemptible jobs to start sooner, if your account has that right")
	set.BoolVar(&f.job.Preemptible, "preemptible", false, "agree to be stopped and requeued for urgent jobs, for a lower charge")
	set.VarP(typedFlag[*tuttiv1.Array]{&f.job.Array, jobspec.ParseArray, nil}, "array", "a", "make a task for each of these `indices`, as 1-99:2; add %4 to run 4 at a time")
	set.StringArrayVar(&f.after, "after", nil, "wait for `jobs` to end: ID or afterok:ID, afterany:ID, afternotok:ID, aftercorr:ID, singleton; may be repeated")
	set.BoolVar(&f.job.KeepWaiting, "keep-waiting", false, "wait on, and not be cancelled, if one of those can never be met")
	set.BoolVar(&f.job.Held, "hold", false, "do not start until 'tutti release'")
	set.BoolVar(&f.job.NoRequeue, "no-requeue", false, "run at most once, even if a node is lost")
	retryOn := func(text string) (_ string, err error) {
		f.job.RetryOn, err = jobspec.ParseExitCodes(text)
		return text, err
	}
	set.Var(typedFlag[string]{new(string), retryOn, nil}, "retry-on", "requeue the job if it fails with one of these exit `codes`, as 75,128-255")
	retries := func(text string) (int32, error) {
		n, err := jobfile.ParseCount(text)
		if err == nil && n == 0 {
			err = errors.New("give at least 1, or leave out --retry-on")
		}
		return n, err
	}
	set.Var(typedFlag[int32]{&f.job.Retries, retries, nil}, "retries", "the greatest `count` of those requeues (default 3)")
	set.Var(typedFlag[tuttiv1.ServiceExit]{&f.serviceExit, jobspec.ParseServiceExit, nil}, "service-exit", "`what` an error of a workflow's services means: fail, or ignore")
	set.Var(typedFlag[*tuttiv1.Warning]{&f.warning, jobspec.ParseWarning, nil}, "signal", "send a `signal` before the limit: B:USR1@300 to the script, USR1@300 to its steps")
	set.Var(typedFlag[float64]{&f.grace, seconds, nil}, "grace", "the `duration` from SIGTERM to SIGKILL when the job is stopped (default 5s)")
	set.StringSliceVar(&f.job.Notify, "notify", nil, "send a notice of these `events`, such as soon,started,failed or end")
	set.StringVar(&f.job.NotifyTo, "notify-to", "", "send it to this `address`, and not to you")
	set.StringVar(&f.job.Comment, "comment", "", "your own `note` on the job")
	set.StringVarP(&f.job.Account, "account", "A", "", "the `account` to charge")
	set.StringVar(&f.job.Key, "key", "", "your submissions with the same `key` make one job")
	set.StringVar(&f.job.User, "user", "", "submit as this `user` (admins only)")
	set.Int32Var(&f.job.Priority, "priority", 0, "jobs with a higher `number` go first (admins only)")
	set.Var(typedFlag[float64]{&f.runtime, seconds, nil}, "runtime", "without a script, occupy the nodes for this `duration` (default: the limit)")
	set.Var(count(&f.job.ExitCode), "exit-code", "without a script, end with this `code`")
	set.VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() == typedKind {
			flag.Value = overheard{flag.Value, func(text string) { f.given = append(f.given, flag.Name+"="+text) }}
		}
	})
	return f
}

// spec builds the job from the flags, and from the file and arguments in args.
func (f *specFlags) spec(ctx context.Context, v *userVerb, args []string) (*tuttiv1.JobSpec, error) {
	// The time limit is for the site's answers, and not for whoever writes the script.
	if len(args) > 0 && args[0] == "-" {
		text, err := jobfile.ReadScript("the script", v.stdin)
		if err != nil {
			return nil, badInput(err)
		}
		v.stdin = strings.NewReader(text)
	}
	ctx, cancel := v.timed(ctx)
	defer cancel()
	return f.specFor(v, sbatch.Live(ctx, v.Client), args)
}

// specFor is spec for any site. It does not need v to have a client.
func (f *specFlags) specFor(v *userVerb, s sbatch.Site, args []string) (spec *tuttiv1.JobSpec, err error) {
	switch {
	case len(args) == 0:
		spec, err = f.fromFlags(s, f.command, f.set.Changed("command"))
	case isWorkflowFile(args[0]):
		spec, err = f.fromWorkflow(args)
	default:
		spec, err = f.fromScript(v, s, args)
	}
	if err == nil && len(f.after) > 0 {
		f.job.After, err = jobspec.ParseAfterWith(strings.Join(f.after, ","), s.Resolve)
	}
	if err == nil {
		f.override(spec)
		err = cmp.Or(f.overrideServices(spec), f.placeScripts(v, s, spec))
	}
	if _, remote := errors.AsType[*client.Error](err); remote {
		return nil, err
	} else if err == nil && jobspec.LongestLimit(spec) == 0 {
		err = errors.New("the job needs a time limit, such as --limit 2h")
	}
	return spec, badInput(err)
}

func isWorkflowFile(path string) bool { return strings.EqualFold(filepath.Ext(path), ".toml") }

func (f *specFlags) fromWorkflow(args []string) (*tuttiv1.JobSpec, error) {
	if len(args) > 1 {
		return nil, fmt.Errorf("a workflow file takes no arguments, such as %.40q", args[1])
	}
	if err := f.forbid("a workflow file", append(pieceFlags, "piece", "command")...); err != nil {
		return nil, err
	}
	spec, text, err := jobfile.LoadWithText(args[0])
	if err == nil {
		f.noteScripts(text, spec.Pieces...)
		spec.Name = cmp.Or(spec.Name, strings.TrimSuffix(filepath.Base(args[0]), ".toml"))
	}
	return spec, err
}

// fromFlags returns a job with the pieces that the flags describe. If scripted,
// those without a script of their own run text.
func (f *specFlags) fromFlags(s sbatch.Site, text string, scripted bool, args ...string) (*tuttiv1.JobSpec, error) {
	pieces, err := f.givenPieces()
	if err != nil {
		return nil, err
	}
	if len(pieces) == 0 {
		if f.piece.Cluster == "" && len(s.Clusters) > 1 {
			return nil, fmt.Errorf("choose a cluster with --cluster: %s", strings.Join(s.Clusters, ", "))
		}
		pieces = append(pieces, f.onlyPiece(cmp.Or(f.piece.Cluster, s.Clusters[0])))
	}
	for _, piece := range pieces {
		if scripted && piece.Script == nil {
			piece.Script = &tuttiv1.Script{Text: text, Args: args}
		}
	}
	return &tuttiv1.JobSpec{Pieces: pieces}, nil
}

// onlyPiece returns an ordinary job's piece, with an alternative for each cluster after the first.
func (f *specFlags) onlyPiece(clusters string) (piece *tuttiv1.Piece) {
	for cluster := range strings.SplitSeq(clusters, ",") {
		option := proto.CloneOf(&f.piece)
		option.Cluster, option.Nodes, option.MaxNodes = strings.TrimSpace(cluster), f.nodes.Least, f.nodes.Most
		if piece == nil {
			piece = option
		} else {
			piece.Or = append(piece.Or, option)
		}
	}
	return piece
}

// givenPieces returns those of --piece.
func (f *specFlags) givenPieces() (pieces []*tuttiv1.Piece, err error) {
	for _, text := range f.pieces {
		piece, err := jobfile.ParsePiece(text)
		if err != nil {
			return nil, fmt.Errorf("--piece %.80s: %w", text, err)
		}
		pieces = append(pieces, piece)
		f.noteScripts(text, piece)
	}
	if len(pieces) > 0 {
		err = f.forbid("--piece", pieceFlags...)
	}
	return pieces, err
}

func (f *specFlags) forbid(with string, names ...string) error {
	if i := slices.IndexFunc(names, f.set.Changed); i >= 0 {
		return fmt.Errorf("--%s does not go with %s", names[i], with)
	}
	return nil
}

// override applies the flags that were given, even those given as zero.
func (f *specFlags) override(spec *tuttiv1.JobSpec) {
	message := spec.ProtoReflect()
	f.set.Visit(func(flag *pflag.Flag) {
		if field := message.Descriptor().Fields().ByTextName(strings.ReplaceAll(flag.Name, "-", "_")); field != nil {
			message.Clear(field)
		}
	})
	if f.set.Changed("limit") && !slices.ContainsFunc(spec.Pieces, func(piece *tuttiv1.Piece) bool { return piece.Limit == 0 }) && len(f.pieces) == 0 {
		// It would otherwise override nothing in the file.
		for option := range jobspec.EveryOption(spec.Pieces) {
			option.Limit = 0
		}
	}
	spec.Held = spec.Held && !f.set.Changed("hold")
	if f.set.Changed("runtime") {
		spec.Runtime = &f.runtime
	}
	if f.set.Changed("grace") {
		spec.Grace = &f.grace
	}
	proto.Merge(spec, &f.job)
}

func (f *specFlags) overrideServices(spec *tuttiv1.JobSpec) error {
	services := slices.DeleteFunc(slices.Clone(spec.Pieces), func(piece *tuttiv1.Piece) bool { return !piece.Service })
	for _, piece := range services {
		piece.ServiceExit = cmp.Or(f.serviceExit, piece.ServiceExit)
	}
	if len(services) == 0 {
		return f.forbid("a job that has no service", "service-exit")
	}
	return nil
}

// placeScripts gives each script its folder, output file and environment.
func (f *specFlags) placeScripts(v *userVerb, s sbatch.Site, spec *tuttiv1.JobSpec) error {
	for _, piece := range spec.Pieces {
		if f.interactive && piece.Script == nil {
			piece.Script = &tuttiv1.Script{Text: ":"}
		}
	}
	scripted := func(piece *tuttiv1.Piece) bool { return piece.Script != nil }
	options := slices.Collect(jobspec.EveryOption(spec.Pieces))
	if !slices.ContainsFunc(options, scripted) {
		return f.forbid("a job that has no script", "output", "chdir", "env", "signal")
	}
	if !slices.ContainsFunc(spec.Pieces, func(piece *tuttiv1.Piece) bool { return !scripted(piece) }) {
		if err := f.forbid("a script", "runtime", "exit-code"); err != nil {
			return err
		}
	}
	here, err := os.Getwd()
	if err != nil {
		return err
	}
	own := f.environment(v, spec.User)
	folder, inherited, warn := jobenv.Within(here, f.folder), jobenv.Inheritable(own), v.warnOnce()
	warn(sbatch.Overridden(f.env...)...)
	for _, piece := range spec.Pieces {
		jobspec.CopyScriptBetween(piece, s.IsFar)
		for option := range jobspec.OwnScripts(piece) {
			script := option.Script
			if s.IsFar(option) {
				f.placeAbroad(spec, script)
				continue
			}
			// Only a script whose directives were read has patterns yet, and its --export has been applied.
			if !script.Patterns && !script.Hetjob {
				warn(append(sbatch.Overridden(script.Env...), jobenv.Withheld(own)...)...)
				script.Env = slices.Concat(inherited, script.Env)
				jobenv.Self().Give(script, jobenv.UsualLimits)
				if sbatch.HasDirectives(script.Text) {
					warn("the #SBATCH lines of a command, or of one piece's own script, are not read")
				}
			}
			if !f.inherits(v, spec.User) {
				script.Limits = nil
			}
			if script.Dir == "" || f.folder != "" {
				script.Dir = folder
			}
			f.applyFlags(spec, script)
		}
	}
	return fixStageDir(s, spec, here)
}

// fixStageDir names the folder of submission with no links, which may lead elsewhere by the time that results come.
// The scripts that work in it, or below it, do the same.
func fixStageDir(s sbatch.Site, spec *tuttiv1.JobSpec, here string) (err error) {
	if !jobspec.StagesAny(spec) {
		return nil
	}
	if spec.StageDir, err = filepath.EvalSymlinks(here); err != nil {
		return err
	}
	spec.StageHome = &tuttiv1.StageHome{Umask: new(jobenv.Self().Umask), Gid: new(jobenv.Self().Gid)}
	for option := range jobspec.EveryOption(spec.Pieces) {
		if below, ok := strings.CutPrefix(option.Script.GetDir()+"/", here+"/"); ok && !s.IsFar(option) {
			option.Script.Dir = jobenv.Within(spec.StageDir, below)
		}
	}
	return nil
}

func (f *specFlags) applyFlags(spec *tuttiv1.JobSpec, script *tuttiv1.Script) {
	script.Output, script.Warning = cmp.Or(f.output, script.Output), cmp.Or(f.warning, script.Warning)
	script.Patterns = jobenv.WantsPatterns(spec, script)
	script.Env = append(script.Env, f.env...)
}

// placeAbroad gives a script for a far cluster only what the user has named, and nothing of this machine.
func (f *specFlags) placeAbroad(spec *tuttiv1.JobSpec, script *tuttiv1.Script) {
	script.Dir = cmp.Or(f.folder, script.Dir)
	f.applyFlags(spec, script)
}

// environment returns the variables that a job of some owner may inherit from this command.
// Only sbatch takes a umask from there.
func (f *specFlags) environment(v *userVerb, owner string) []string {
	if !f.inherits(v, owner) {
		return nil
	}
	return slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "SLURM_UMASK=") })
}

// inherits reports whether a job of some owner gets this command's variables and limits.
// An admin's environment, with its secrets, must not reach another user.
func (f *specFlags) inherits(v *userVerb, owner string) bool {
	return !f.cleanEnv && (v.Client == nil || cmp.Or(owner, v.User()) == v.User())
}
