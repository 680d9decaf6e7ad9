package jobfile

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
)

// PassOnSettings has each alternative with a script of its own run it as the piece's would be run:
// in the same folder, with the same files, variables, signal, prepare and ready commands, unless it gives its own.
func PassOnSettings(piece *tuttiv1.Piece) {
	for _, other := range piece.Or {
		own := other.Script
		if own == nil || piece.Script == nil {
			continue
		}
		script := proto.CloneOf(piece.Script)
		script.Text, script.File, script.Args = own.Text, own.File, own.Args
		script.Dir, script.Output = cmp.Or(own.Dir, script.Dir), cmp.Or(own.Output, script.Output)
		script.Env, script.Warning = append(script.Env, own.Env...), cmp.Or(own.Warning, script.Warning)
		if script.Prepare = cmp.Or(own.Prepare, script.Prepare); own.Prepare == "" {
			other.PrepareLimit = cmp.Or(other.PrepareLimit, piece.PrepareLimit)
		}
		script.Ready = cmp.Or(own.Ready, script.Ready)
		if own.Inputs != nil {
			script.Inputs = own.Inputs
		}
		if own.StageIn != nil {
			script.StageIn = own.StageIn
		}
		if own.StageOut != nil {
			script.StageOut = own.StageOut
		}
		other.Script = script
	}
}
