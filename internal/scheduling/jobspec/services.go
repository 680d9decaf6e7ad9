package jobspec

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/text/units"
)

// UsualReadyLimit is how long a piece has to become ready, unless its owner states a time.
const UsualReadyLimit = 10 * time.Minute

// NotReady begins the detail of a piece that has failed because it never was.
const NotReady = "not ready "

// The details of such a piece.
const (
	NotReadyAtExit        = NotReady + "when its script exited"
	NotReadyAtServiceExit = NotReadyAtExit + ": a service must stay in the foreground"
)

// NotReadyWithin is the detail of a piece whose time to become ready has run out.
func NotReadyWithin(terms *wire.Readiness) string {
	return NotReady + "within " + units.FormatDuration(time.Duration(terms.Limit))
}

// Needs returns the indices of the pieces that one of a checked spec's needs.
func Needs(pieces []*tuttiv1.Piece, piece int) (needed []int) {
	for _, word := range pieces[piece].Needs {
		if i, err := FindPiece(pieces, word); err == nil {
			needed = append(needed, i)
		}
	}
	return needed
}

// NeededBy is the inverse of Needs.
func NeededBy(pieces []*tuttiv1.Piece, piece int) (needing []int) {
	for i, other := range pieces {
		if len(other.Needs) > 0 && slices.Contains(other.Needs, PieceWord(pieces, piece)) {
			needing = append(needing, i)
		}
	}
	return needing
}

// addRole tells a piece's task how it stands to the others.
func addRole(task *wire.Task, spec *tuttiv1.JobSpec) {
	piece := spec.Pieces[task.Piece]
	task.Service, task.Waits = piece.Service, len(piece.Needs) > 0
	if piece.Script.GetReady() != "" || piece.ReadyAfter != 0 || NeededBy(spec.Pieces, int(task.Piece)) != nil {
		task.Readiness = &wire.Readiness{
			Limit: int64(cmp.Or(core.DurationOf(piece.ReadyLimit), UsualReadyLimit)), After: int64(core.DurationOf(piece.ReadyAfter)),
		}
	}
	if piece.Service {
		task.ExitCode = 0
	}
	if task.Script == nil {
		return
	}
	task.StopOrder, task.IgnoreExit = StopOrderOf(spec.Pieces).depth(task.Piece), piece.ServiceExit == tuttiv1.ServiceExit_SERVICE_EXIT_IGNORE
	task.Feeds = task.Abroad && (task.Waits || slices.ContainsFunc(spec.Pieces, func(other *tuttiv1.Piece) bool { return other != piece && other.Service }))
	named := slices.ContainsFunc(spec.Pieces, func(other *tuttiv1.Piece) bool { return other.Name != "" })
	for i, other := range spec.Pieces {
		if named {
			task.Names = append(task.Names, other.Name)
		}
		if other.World {
			task.World = append(task.World, int32(i))
		}
	}
}

// passOnRole gives an alternative what is the piece's, wherever that runs.
func passOnRole(option, piece *tuttiv1.Piece) {
	option.Name, option.Service, option.Needs, option.World = piece.Name, piece.Service, piece.Needs, piece.World
	option.ReadyLimit, option.ReadyAfter, option.ServiceExit = piece.ReadyLimit, piece.ReadyAfter, piece.ServiceExit
}

// tidyNeeds spells each need as PieceWord does. It passes over those of a spec that was refused for their number.
func tidyNeeds(pieces []*tuttiv1.Piece) {
	for i, piece := range pieces {
		if max(len(pieces), len(piece.Needs)) > MaxPieces {
			continue
		}
		needed := Needs(pieces, i)
		slices.Sort(needed)
		piece.Needs = nil
		for _, other := range slices.Compact(needed) {
			piece.Needs = append(piece.Needs, PieceWord(pieces, other))
		}
	}
}

// checkRoles refuses services, needs and worlds that could never do what they ask for.
func checkRoles(s *site.Site, pieces []*tuttiv1.Piece) error {
	for i, piece := range pieces {
		if err := cmp.Or(checkRole(piece), checkServiceExit(piece), checkReady(piece, s.Policy.MaxLimit), checkNeeds(pieces, i), checkWorld(s, pieces, i)); err != nil {
			return inPiece(pieces, i, err)
		}
	}
	if !slices.ContainsFunc(pieces, func(piece *tuttiv1.Piece) bool { return !piece.Service }) {
		return errors.New("every piece is a service, so there is none whose end would stop them")
	}
	return checkCircles(pieces)
}

func hasRole(piece *tuttiv1.Piece) bool {
	return piece.Service || piece.ServiceExit != 0 || piece.World || len(piece.Needs) > 0 || piece.ReadyLimit != 0 || piece.ReadyAfter != 0
}

func checkRole(piece *tuttiv1.Piece) error {
	switch {
	case slices.ContainsFunc(piece.Or, hasRole):
		return errors.New("service, service_exit, needs, ready_limit and world belong to the piece, and hold for its alternatives too")
	case piece.Script.GetHetjob() && (hasRole(piece) || piece.Script.Ready != ""):
		return errors.New("a hetjob has one script, so it takes no service, needs, ready or world")
	}
	return nil
}

func checkReady(piece *tuttiv1.Piece, maxLimit time.Duration) error {
	probed := piece.ReadyAfter != 0
	for _, option := range Options(piece) {
		switch command := option.Script.GetReady(); {
		case option.Script != nil && piece.ReadyAfter != 0:
			return errors.New("ready_after is for a piece without a script; give a ready command")
		case command == "":
		case strings.TrimSpace(command) == "":
			return errors.New("the ready command is empty")
		case strings.ContainsRune(command, 0):
			return errors.New("the ready command contains a NUL byte")
		case len(command) > MaxScript:
			return checkSize("the ready command", len(command), MaxScript)
		default:
			probed = true
		}
	}
	switch {
	case !within(piece.ReadyAfter, 0, maxLimit.Seconds()):
		return fmt.Errorf("ready_after must be from zero to %s, not %.12g seconds", units.FormatDuration(maxLimit), piece.ReadyAfter)
	case piece.ReadyLimit == 0:
	case !within(piece.ReadyLimit, 1, maxLimit.Seconds()):
		return fmt.Errorf("ready_limit must be from 1s to %s, not %.12g seconds", units.FormatDuration(maxLimit), piece.ReadyLimit)
	case !probed:
		return errors.New("ready_limit needs a ready command")
	}
	return nil
}

func checkNeeds(pieces []*tuttiv1.Piece, i int) error {
	if n := len(pieces[i].Needs); n > MaxPieces {
		return fmt.Errorf("it needs %d pieces, over the limit of %d", n, MaxPieces)
	}
	scripted := slices.ContainsFunc(Options(pieces[i]), func(option *tuttiv1.Piece) bool { return option.Script != nil })
	for _, word := range pieces[i].Needs {
		switch other, err := FindPiece(pieces, word); {
		case err != nil:
			return fmt.Errorf("needs: the job has %w", err)
		case other == i:
			return errors.New("it needs itself")
		case scripted && pieces[other].Script == nil:
			return fmt.Errorf("it needs %s, which has no script or command", PieceLabel(pieces, other))
		}
	}
	return nil
}

// checkCircles also refuses a need within a world, whose ranks all wait for each other.
func checkCircles(pieces []*tuttiv1.Piece) error {
	for first, piece := range pieces {
		seen := make([]bool, len(pieces))
		var follow func(path string, from int) error
		follow = func(path string, from int) error {
			for _, next := range Needs(pieces, from) {
				longer := path + " needs " + PieceWord(pieces, next)
				switch {
				case next == first:
					return fmt.Errorf("the needs make a circle, so no script in it could begin: %s", longer)
				case piece.World && pieces[next].World:
					return fmt.Errorf("the pieces of an MPI world must begin together, but %s", longer)
				case !seen[next]:
					seen[next] = true
					if err := follow(longer+", which", next); err != nil {
						return err
					}
				}
			}
			return nil
		}
		if len(piece.Needs) > 0 {
			if err := follow(PieceWord(pieces, first), first); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkWorld(s *site.Site, pieces []*tuttiv1.Piece, i int) error {
	piece := pieces[i]
	switch {
	case !piece.World:
		return nil
	case piece.Script == nil:
		return errors.New("world needs a script or a command, which calls srun")
	case piece.Service:
		return errors.New("a service cannot be in the MPI world, whose ranks all end together")
	case !slices.ContainsFunc(pieces, func(other *tuttiv1.Piece) bool { return other != piece && other.World }):
		return errors.New("no other piece sets world; one piece's ranks are a world without it")
	}
	for _, option := range Options(piece) {
		if Outlives(option.OnNodeLoss) {
			return errors.New("an MPI world ends with any of its nodes, so its pieces cannot outlive one")
		}
		if c := s.Cluster(option.Cluster); c != nil && c.Slurm != nil {
			return fmt.Errorf("%s keeps its own Slurm, whose srun cannot join its ranks to another piece's", c.Name)
		}
	}
	return nil
}

// SignalsOf returns a piece's own list, if a workflow has one for each, and otherwise the list of all.
func SignalsOf(m *wire.SignalPart, piece int32) *wire.Signals {
	if int(piece) < len(m.GetOfPieces()) {
		return m.OfPieces[piece]
	}
	return m.GetSignals()
}

// Dismissal returns the outcome with which some cues stop a piece, if they do.
func Dismissal(cues *wire.Cues, piece int32) wire.Outcome {
	switch {
	case slices.Contains(cues.Cancel, piece):
		return wire.Outcome_OUTCOME_CANCELLED
	case slices.Contains(cues.Finish, piece):
		return wire.Outcome_OUTCOME_COMPLETED
	}
	return wire.Outcome_OUTCOME_UNSPECIFIED
}
