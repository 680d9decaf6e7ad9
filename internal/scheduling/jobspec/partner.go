package jobspec

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

// Remote reports whether a piece is for a partner's cluster, which is named as SITE/CLUSTER.
func Remote(piece *tuttiv1.Piece) bool { return strings.Contains(piece.GetCluster(), "/") }

// Tunnelled reports whether a piece can be reached only through a tunnel: it is remote, or its cluster is reached through ssh.
func Tunnelled(piece *tuttiv1.Piece) bool { return Remote(piece) || piece.GetScript().GetGuest() }

// Crosses reports whether any option of some pieces is remote.
func Crosses(pieces []*tuttiv1.Piece) bool {
	for option := range EveryOption(pieces) {
		if Remote(option) {
			return true
		}
	}
	return false
}

// StartDeadline is how long after T a piece may still start. Between sites, more of the time goes to their clocks' errors.
func StartDeadline(task *wire.Task) time.Duration {
	if task.GetAbroad() {
		return core.StartDeadline - 2*core.MaxOffsetError
	}
	return core.StartDeadline
}

// CheckGuest is Check for a partner's pieces on one cluster, with the limit, begin and runtime of their job. It leaves out FitOn.
func CheckGuest(s *site.Site, spec *tuttiv1.JobSpec, maxLimit, maxGrace time.Duration) error {
	if n := len(spec.Pieces); n == 0 || n > MaxPieces {
		return fmt.Errorf("a part needs from 1 to %d pieces, not %d", MaxPieces, n)
	}
	err := cmp.Or(checkText("the name", spec.Name, MaxName), checkNumbers(spec, maxLimit), checkGrace(spec, maxGrace),
		checkSize("the job", proto.Size(spec), MaxSize))
	for _, piece := range spec.Pieces {
		err = cmp.Or(err, checkOptions(s, piece, maxLimit), CheckWords(piece.Name, piece.GpuType), CheckWords(piece.Features...))
	}
	err = cmp.Or(err, checkNodeLosses(s, spec))
	if err == nil && spec.Array != nil {
		_, err = Indices(spec.Array.Indices)
	}
	return err
}

// CheckWords refuses names from a partner that are unfit for a script's variables, or for a terminal.
func CheckWords(words ...string) error {
	if len(words) > MaxPieces {
		return errors.New("it has too many names")
	}
	if i := slices.IndexFunc(words, func(word string) bool { return checkWord("", word) != nil }); i >= 0 {
		return checkWord("the name", words[i])
	}
	return nil
}

// SharesAcross reports whether an alternative would run the script of a piece, and only one of the two is remote.
func SharesAcross(piece, option *tuttiv1.Piece) bool {
	return piece.Script != nil && inheritsScript(option) && Remote(option) != Remote(piece)
}

// CopyScriptBetween gives a copy of a piece's script to each alternative that shares it, if only one of the two is far.
// Then only the near one need be given the submitter's variables.
func CopyScriptBetween(piece *tuttiv1.Piece, isFar func(*tuttiv1.Piece) bool) {
	for _, option := range piece.Or {
		if piece.Script != nil && inheritsScript(option) && isFar(option) != isFar(piece) {
			option.Script = changed(piece.Script, option.Script.GetEnv())
			option.PrepareLimit = cmp.Or(option.PrepareLimit, piece.PrepareLimit)
		}
	}
}
