package jobspec

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/text/term"
	"tutti/internal/text/units"
)

// The limits of one submission. Sizes are in bytes.
const (
	MaxPieces   = 64
	MaxFeatures = 32
	MaxName     = 256
	MaxKey      = 256
	MaxComment  = 1024
	MaxPath     = 4096
	MaxScript   = 1 << 20
	// MaxEnv bounds the sum of one piece's NAME=value entries.
	MaxEnv = 256 << 10
	// MaxArgs bounds one script's arguments, with a byte to end each. Linux takes none longer.
	MaxArgs = 128 << 10
	// MaxSize bounds the whole encoded spec.
	MaxSize = 2 << 20
	// MinLimit is the shortest time limit.
	MinLimit = time.Millisecond
	// latestBegin is the start of the year 2100, well before nanoseconds overflow.
	latestBegin = 4102444800
)

// Check refuses a spec that is malformed, that the caller may not submit, that
// no nodes of the site could ever meet, or that belongs to another scheduler.
// Errors are Connect errors. The key may be empty.
//
// If the spec passes, Check fills in its user, and its account if the site file
// lists the user in one: otherwise a member could draw on a share of their own
// as well as the account's.
func Check(s *site.Site, group int, spec *tuttiv1.JobSpec, user string, admin bool) error {
	if err := checkForm(s, spec); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if !admin {
		if err := permit(s, spec, user); err != nil {
			return err
		}
	}
	if err := cmp.Or(checkChoices(s, spec.Pieces), checkExcluded(s, spec)); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	owner := core.ParentGroup
	if !ForParent(spec) {
		owner = s.Cluster(spec.Pieces[0].Cluster).Group
	}
	if owner != group {
		return connect.Errorf(connect.CodeInvalidArgument,
			"send this job to the scheduler %q, not %q: workflows, bookings and jobs with a choice of nodes go to the parent, and other jobs to their cluster",
			s.GroupName(owner), s.GroupName(group))
	}
	tidy(s, spec)
	spec.User = cmp.Or(spec.User, user)
	spec.Account = cmp.Or(spec.Account, s.HomeAccount(spec.User))
	return nil
}

// CheckShape refuses a job with too few or too many pieces, or too many alternatives.
func CheckShape(spec *tuttiv1.JobSpec) error {
	if n := len(spec.GetPieces()); n == 0 || n > MaxPieces {
		return fmt.Errorf("a job needs from 1 to %d pieces, not %d", MaxPieces, n)
	}
	for i, piece := range spec.Pieces {
		if err := checkAlternatives(piece); err != nil {
			return inPiece(spec.Pieces, i, err)
		}
	}
	return nil
}

func checkForm(s *site.Site, spec *tuttiv1.JobSpec) error {
	if err := CheckShape(spec); err != nil {
		return err
	}
	err := cmp.Or(
		checkText("the name", spec.Name, MaxName),
		checkText("the key", spec.Key, MaxKey),
		CheckUser(spec.User),
		checkWord("the account", spec.Account),
		checkText("the comment", spec.Comment, MaxComment),
		checkNumbers(spec, s.Policy.MaxLimit),
		checkGrace(spec, s.Policy.MaxGrace),
		checkRetries(spec),
		checkNotify(spec),
		checkDeadline(spec),
		checkMaxIdle(spec, s.Policy.MaxLimit),
		checkAfter(spec.After),
		checkCounterparts(spec),
	)
	if err != nil {
		return err
	}
	for i, piece := range spec.Pieces {
		if err := cmp.Or(checkClusters(s, piece), checkOptions(s, piece, s.Policy.MaxLimit)); err != nil {
			return inPiece(spec.Pieces, i, err)
		}
	}
	if err := cmp.Or(checkNames(spec.Pieces), checkRoles(s, spec.Pieces), checkHetjob(spec.Pieces), checkCombinations(spec.Pieces), checkNodeLosses(s, spec), checkBooking(s, spec), checkStaging(s, spec), checkUrgency(s, spec)); err != nil {
		return err
	}
	return cmp.Or(checkReserved(spec), checkFar(s, spec), checkHome(spec), checkSize("the job", proto.Size(spec), MaxSize), checkArray(spec))
}

// checkClusters comes before the other checks of a piece, since what a script may have depends on its cluster.
func checkClusters(s *site.Site, piece *tuttiv1.Piece) error {
	for n, option := range Options(piece) {
		if option != nil && !Remote(option) && s.Cluster(option.Cluster) == nil {
			return inOption(n, unknownCluster(s, option))
		}
	}
	return nil
}

// inPiece says which piece an error is about, if there is a choice.
func inPiece(pieces []*tuttiv1.Piece, i int, err error) error {
	if len(pieces) == 1 {
		return err
	}
	return fmt.Errorf("%s: %w", PieceLabel(pieces, i), err)
}

// within is false for NaN.
func within(x, least, most float64) bool { return least <= x && x <= most }

// CheckLimit refuses a time limit that the site does not take.
func CheckLimit(limit float64, maxLimit time.Duration) error {
	if !within(limit, MinLimit.Seconds(), maxLimit.Seconds()) {
		return fmt.Errorf("the time limit must be from %v to %s on this site, not %.12g seconds", MinLimit, units.FormatDuration(maxLimit), limit)
	}
	return nil
}

func checkNumbers(spec *tuttiv1.JobSpec, maxLimit time.Duration) error {
	switch badLimit := CheckLimit(spec.Limit, maxLimit); {
	case spec.Limit == 0 && slices.ContainsFunc(spec.Pieces, func(piece *tuttiv1.Piece) bool { return piece.GetLimit() == 0 }):
		return errors.New("the job needs a time limit")
	case spec.Limit != 0 && badLimit != nil:
		return badLimit
	case !within(spec.GetRuntime(), 0, units.MaxDuration.Seconds()):
		return fmt.Errorf("the runtime must be from zero to 50 years, not %.12g seconds", spec.GetRuntime())
	case !within(spec.Begin, 0, latestBegin):
		return fmt.Errorf("begin must be from 1970 to 2100, in seconds since the Unix epoch, not %.15g", spec.Begin)
	case spec.ExitCode < 0 || spec.ExitCode > 255:
		return fmt.Errorf("the exit code must be from 0 to 255, not %d", spec.ExitCode)
	}
	return nil
}

func checkPiece(piece *tuttiv1.Piece) error {
	switch {
	case piece.GetNodes() < 1:
		return fmt.Errorf("nodes must be at least 1, not %d", piece.GetNodes())
	case piece.Cpus < 0 || piece.Memory < 0 || piece.Gpus < 0 || piece.Storage < 0:
		return errors.New("cpus, memory, gpus and storage cannot be negative")
	case piece.Tasks < 0 || piece.CpusPerTask < 0:
		return errors.New("tasks and cpus_per_task cannot be negative")
	case len(piece.Features) > MaxFeatures:
		return fmt.Errorf("it names %d features, over the limit of %d", len(piece.Features), MaxFeatures)
	}
	return nil
}

// checkScript leaves a remote piece's folder to its node, which expands it.
func checkScript(script *tuttiv1.Script, remote bool) error {
	if strings.TrimSpace(script.Text) == "" {
		return errors.New("the script is empty")
	}
	if strings.ContainsRune(script.Text, 0) {
		return errors.New("the script contains a NUL byte; to run a program, name it in a script")
	}
	if script.Dir != "" && !path.IsAbs(script.Dir) && !remote {
		return fmt.Errorf("the working folder %.80q is not an absolute path", script.Dir)
	}
	if slices.ContainsFunc(script.Args, func(arg string) bool { return strings.ContainsRune(arg, 0) }) {
		return errors.New("one of the script's arguments contains a NUL byte")
	}
	return cmp.Or(
		checkSize("the script", len(script.Text), MaxScript),
		checkSize("the list of arguments", len(strings.Join(script.Args, " "))+1, MaxArgs),
		checkEnv(script.Env, false),
		checkText("the working folder", script.Dir, MaxPath),
		checkText("the output file", script.Output, MaxPath),
		checkText("the error file", script.Error, MaxPath),
		checkText("the input file", script.Input, MaxPath),
		CheckPath(script.File),
		checkUmaskAndLimits(script),
		checkWarning(script.Warning),
	)
}

// checkEnv takes entries that are only a name if bare is set.
func checkEnv(env []string, bare bool) error {
	size := 0
	for _, entry := range env {
		if name, _, valued := strings.Cut(entry, "="); name == "" || !valued && !bare || strings.ContainsRune(entry, 0) {
			return fmt.Errorf("the environment entry %.40q is not NAME=value", entry)
		}
		size += len(entry)
	}
	return checkSize("the environment", size, MaxEnv)
}

func checkSize(what string, size, limit int) error {
	if size > limit {
		return fmt.Errorf("%s has %d bytes, over the limit of %d", what, size, limit)
	}
	return nil
}

// checkText refuses text that could rearrange a terminal or a log.
func checkText(what, text string, limit int) error {
	if err := checkSize(what, len(text), limit); err != nil {
		return err
	}
	if !utf8.ValidString(text) || strings.ContainsFunc(text, term.IsControl) {
		return fmt.Errorf("%s %.80q contains a control character", what, text)
	}
	return nil
}

// CheckPath refuses a name that cannot be shown as that of a script's file.
func CheckPath(name string) error { return checkText("the script's file", name, MaxPath) }

// CheckUser refuses a name that cannot own a job. An empty name passes, because
// in a spec it means the caller.
func CheckUser(name string) error { return checkWord("the user", name) }

func checkWord(what, word string) error {
	if err := checkText(what, word, MaxName); err != nil {
		return err
	}
	if strings.ContainsFunc(word, unicode.IsSpace) {
		return fmt.Errorf("%s %q contains a space", what, word)
	}
	return nil
}
