package cli

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/frontend/once"
	"tutti/internal/scheduling/jobspec"
)

// An overheard is a flag that tells of each value as it was typed.
type overheard struct {
	pflag.Value
	hear func(text string)
}

func (o overheard) Set(text string) error {
	o.hear(text)
	return o.Value.Set(text)
}

// aboutCommand are the flags of submit that leave the job what it is.
var aboutCommand = []string{"key", "comment", "wait", "quiet", "json", "timeout", "dir", "credential"}

// origin digests the command, as far as it has been read. Neither the site nor the time plays a part.
func (f *specFlags) origin(args []string) uint64 {
	words := slices.Clone(args)
	f.set.Visit(func(flag *pflag.Flag) {
		if !slices.Contains(aboutCommand, flag.Name) {
			words = append(words, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	slices.Sort(words[len(args):])
	// The last of a repeated flag counts, so those keep their order. Files may have been read more than once.
	var given []string
	for _, each := range slices.Backward(f.given) {
		if !slices.Contains(given, each) {
			given = append(given, each)
		}
	}
	return once.Origin(slices.Concat(words, given, []string{fmt.Sprint(len(args))})...)
}

// noteScripts adds to the origin some pieces' scripts, with all the files that were read for them, and the text that named them.
func (f *specFlags) noteScripts(text string, pieces ...*tuttiv1.Piece) {
	sum := sha256.New()
	for option := range jobspec.EveryOption(pieces) {
		script, _ := proto.MarshalOptions{Deterministic: true}.Marshal(option.Script) // One that cannot be encoded cannot be sent.
		fmt.Fprintf(sum, "%d %s", len(script), script)
	}
	f.given = append(f.given, fmt.Sprintf("%q %x", text, sum.Sum(nil)))
}
