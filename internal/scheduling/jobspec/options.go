package jobspec

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
)

func overSSH(s *site.Site, piece *tuttiv1.Piece) bool { return s.Cluster(piece.Cluster).OverSSH() }

func checkAlternatives(piece *tuttiv1.Piece) error {
	if n := len(piece.GetOr()); n > MaxAlternatives {
		return fmt.Errorf("it has %d alternatives, over the limit of %d", n, MaxAlternatives)
	}
	return nil
}

// checkOptions checks a piece and its alternatives.
func checkOptions(s *site.Site, piece *tuttiv1.Piece, maxLimit time.Duration) error {
	if err := checkAlternatives(piece); err != nil {
		return err
	}
	for n, option := range Options(piece) {
		err := checkPiece(option)
		switch script := option.GetScript(); {
		case err != nil:
		case option.MaxNodes != 0 && option.MaxNodes < option.Nodes:
			err = fmt.Errorf("the range of nodes %d-%d ends below its start", option.Nodes, option.MaxNodes)
		case n > 0 && len(option.Or) > 0:
			err = errors.New("it has alternatives of its own; list them all under the piece")
		case piece.Script != nil && inheritsScript(option) && overSSH(s, option) != overSSH(s, piece):
			err = errors.New("only one of it and its piece is reached through ssh, so give it a script of its own")
		case script == nil:
		case piece.Script == nil && !OnlyEnv(script):
			err = errors.New("it has a script, and its piece has none, so that may run nothing: give the script before the first alternative")
		case n == 0 || !OnlyEnv(script):
			err = cmp.Or(checkScript(script, Far(s, option)), checkInputs(script.Inputs))
		case piece.Script == nil:
			err = errors.New("it sets variables, and the piece has no script to give them to")
		default:
			err = checkEnv(script.Env, true)
		}
		if err == nil && option.Limit != 0 {
			err = CheckLimit(option.Limit, maxLimit)
		}
		if err == nil {
			err = checkStageIn(option, piece)
		}
		if err != nil {
			return inOption(n, err)
		}
	}
	return nil
}

func inOption(n int, err error) error {
	if n == 0 {
		return err
	}
	return fmt.Errorf("alternative %d: %w", n, err)
}

func checkCombinations(pieces []*tuttiv1.Piece) error {
	count := 1
	for _, piece := range pieces {
		count *= 1 + len(piece.Or)
		if count > MaxCombinations {
			return fmt.Errorf("the pieces' alternatives make over %d combinations, which is the limit", MaxCombinations)
		}
	}
	return nil
}

func checkHetjob(pieces []*tuttiv1.Piece) error {
	for _, piece := range pieces {
		for n, option := range Options(piece) {
			inherits := n > 0 && inheritsScript(option)
			if !inherits && option.Script.GetHetjob() != pieces[0].Script.GetHetjob() {
				return errors.New("hetjob must be set on the script of every piece, or of none")
			}
		}
	}
	return nil
}

// LongestLimit returns the longest time limit that any piece could have, or zero if one has none.
func LongestLimit(spec *tuttiv1.JobSpec) (longest float64) {
	for _, piece := range spec.Pieces {
		if LimitOf(spec, piece) == 0 {
			return 0
		}
		for _, option := range Options(piece) {
			longest = max(longest, cmp.Or(option.Limit, piece.Limit, spec.Limit))
		}
	}
	return longest
}

// checkChoices refuses options that could not run even on an idle site, and pieces of which
// no combination could.
func checkChoices(s *site.Site, pieces []*tuttiv1.Piece) error {
	for i, piece := range pieces {
		for n, option := range Options(piece) {
			if err := checkFit(s, option, len(pieces), cmp.Or(option.Script.GetHetjob(), piece.Script.GetHetjob()), cmp.Or(option.Script, piece.Script) != nil); err != nil {
				return inPiece(pieces, i, inOption(n, err))
			}
		}
	}
	if !HasChoice(pieces) {
		return checkShared(s, pieces)
	}
	combinations := Combinations(pieces)
	if slices.ContainsFunc(combinations, func(c []*tuttiv1.Piece) bool { return checkShared(s, c) == nil }) {
		return nil
	}
	return checkShared(s, combinations[0])
}

// tidy gives equal jobs one form. With no choice to make, the job's limit is its longest
// piece's, and only shorter ones keep their own.
func tidy(s *site.Site, spec *tuttiv1.JobSpec) {
	spec.FixedStart = spec.FixedStart || slices.Contains(spec.Notify, EventSoon) // A move would take from its notice.
	for option := range EveryOption(spec.Pieces) {
		option.Alternative, option.Exclude = 0, onOneLine(option.Exclude)
		if option.Script != nil {
			option.Script.Guest = false // Only a site sets it.
			option.Script.Guest = overSSH(s, option) && !OnlyEnv(option.Script)
		}
		if !HasRange(option) {
			option.MaxNodes = 0
		}
	}
	for _, piece := range spec.Pieces {
		tidyStageIn(piece)
	}
	tidyNeeds(spec.Pieces)
	tidyHome(s, spec)
	if spec.Array != nil {
		spec.Array.Indices = onOneLine(spec.Array.Indices)
	}
	longest := LongestLimit(spec)
	if HasChoice(spec.Pieces) {
		spec.Limit = cmp.Or(spec.Limit, longest)
		return
	}
	for _, piece := range spec.Pieces {
		piece.Limit = LimitOf(spec, piece)
		if piece.Limit == longest {
			piece.Limit = 0
		}
	}
	spec.Limit = longest
}

// onOneLine keeps a list that was given in lines from adding any to a listing.
func onOneLine(list string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) {
			return ' '
		}
		return r
	}, list)
}
