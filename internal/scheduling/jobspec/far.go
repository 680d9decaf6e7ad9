package jobspec

import (
	"errors"
	"iter"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
)

// Far reports whether a piece runs where its submitter's folders and variables mean nothing: at a partner, or behind ssh.
func Far(s *site.Site, piece *tuttiv1.Piece) bool { return Remote(piece) || overSSH(s, piece) }

// OwnScripts gives those of a piece's options that have a whole script of their own.
func OwnScripts(piece *tuttiv1.Piece) iter.Seq[*tuttiv1.Piece] {
	return func(yield func(*tuttiv1.Piece) bool) {
		for n, option := range Options(piece) {
			if option.GetScript() != nil && (n == 0 || !OnlyEnv(option.Script)) && !yield(option) {
				return
			}
		}
	}
}

// errPlacedAsNear is for a client that does not know which pieces are far, and would send them its user's environment.
var errPlacedAsNear = errors.New("a script for a partner's cluster, or for one behind ssh, takes nothing from your machine, and this client would give it your group or " +
	"variables: upgrade the client and renew your credential, or leave out the script's gid and limits")

// checkFar goes by the group and the limits, which every client gives a script along with its own variables.
func checkFar(s *site.Site, spec *tuttiv1.JobSpec) error {
	for i, piece := range spec.Pieces {
		for option := range OwnScripts(piece) {
			if Far(s, option) && (option.Script.Gid != nil || len(option.Script.Limits) > 0) {
				return inPiece(spec.Pieces, i, errPlacedAsNear)
			}
		}
	}
	return nil
}
