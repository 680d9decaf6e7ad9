package jobspec

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
)

// beginSlack is how many seconds two tries may differ in their way to the scheduler.
const beginSlack = 30

// digested returns what a key remembers of its job.
func digested(spec *tuttiv1.JobSpec) *rows.UsedKey {
	return &rows.UsedKey{Settings: settingsDigest(spec, spec.Account), Variables: environmentDigest(spec, ownVariables)}
}

// settingsDigest covers every field but the environments and those that only describe the job,
// so a field that is added later is covered too.
func settingsDigest(spec *tuttiv1.JobSpec, account string) uint64 {
	settings := proto.CloneOf(spec)
	settings.Key, settings.Comment, settings.Begin, settings.Account = "", "", 0, account
	for piece := range EveryOption(settings.Pieces) {
		slices.Sort(piece.Features)
		if script := piece.Script; script != nil {
			script.Env, script.File = nil, ""
		}
	}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(settings) // it came encoded
	return digest(encoded)
}

func environmentDigest(spec *tuttiv1.JobSpec, counted func([]string) map[string]string) uint64 {
	var text []byte
	for piece := range EveryOption(spec.Pieces) {
		if piece.Script != nil {
			text = append(appendVariables(text, counted(piece.Script.Env)), 0)
		}
	}
	return digest(text)
}

// Origin digests a command for a SubmitRequest: its words, among which are the files that it read, and its environment.
func Origin(words, env []string) uint64 {
	return digest(appendVariables(fmt.Appendf(nil, "%q", words), ownVariables(env)))
}

func digest(data []byte) uint64 {
	sum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(sum[:])
}

// difference names what sets a spec apart from the job that its key made, or returns "".
func difference(first, again *rows.UsedKey, spec *tuttiv1.JobSpec, specOf func(uint64) *tuttiv1.JobSpec) string {
	switch {
	case first.Origin != 0 && first.Origin == again.Origin:
		return ""
	case first.Variables == 0:
		return olderDifference(first, again, spec, specOf(first.Job))
	case first.Settings != again.Settings && (first.Home == nil || again.Home == nil || first.Settings != settingsDigest(spec, *first.Home)):
		return inSettings
	case first.Variables != again.Variables && !sameButForRelease(first, again, spec, specOf):
		return inEnvironment
	}
	return beginDifference(first, again)
}

// sameButForRelease reports whether two tries, of which only one has an origin, differ in no variable
// but those that one release's commands send and another's do not.
func sameButForRelease(first, again *rows.UsedKey, spec *tuttiv1.JobSpec, specOf func(uint64) *tuttiv1.JobSpec) bool {
	return (first.Origin == 0) != (again.Origin == 0) && slices.EqualFunc(specOf(first.Job).GetPieces(), spec.Pieces, sameVariables)
}

// The things in which two jobs may differ.
const inSettings, inEnvironment, inBegin = "script or settings", "environment", "begin time"

func beginDifference(first, again *rows.UsedKey) string {
	if first.Begin != again.Begin && !sameOffset(first, again) {
		return inBegin
	}
	return ""
}

// olderDifference is difference for a key of formats 1 to 4. What its digests leave out, or
// cover and should not, is read from its job.
func olderDifference(first, again *rows.UsedKey, spec, job *tuttiv1.JobSpec) string {
	account := spec.Account
	if again.Home != nil && job != nil {
		account = job.Account
	}
	// A job keeps only the scripts that were chosen for it.
	whole := len(job.GetPieces()) == len(spec.Pieces) && !HasChoice(spec.Pieces)
	switch {
	case first.Digest == 0 && first.Settings != settingsDigest(spec, account):
		return inSettings
	case first.Digest != 0 && (first.Digest != format3Digest(spec) || HasChoice(spec.Pieces) || spec.Book):
		return inSettings
	case first.Digest != 0 && whole && (account != job.Account || !slices.EqualFunc(job.Pieces, spec.Pieces, sameFiles)):
		return inSettings
	case whole && !slices.EqualFunc(job.Pieces, spec.Pieces, sameVariables):
		return inEnvironment
	case first.Digest != 0:
		return ""
	case !whole && first.Environment != environmentDigest(spec, format4Variables):
		return inEnvironment
	}
	return beginDifference(first, again)
}

func sameFiles(a, b *tuttiv1.Piece) bool {
	x, y := a.Script, b.Script
	return x.GetDir() == y.GetDir() && x.GetOutput() == y.GetOutput() && x.GetError() == y.GetError() && x.GetInput() == y.GetInput()
}

// sameVariables passes over those of Slurm's that only one side has, since releases differ in which they send.
func sameVariables(a, b *tuttiv1.Piece) bool {
	x, y := ownVariables(a.Script.GetEnv()), ownVariables(b.Script.GetEnv())
	lone := func(name, _ string) bool {
		return strings.HasPrefix(name, "SLURM_") && (x[name] == "" || y[name] == "")
	}
	maps.DeleteFunc(x, lone)
	maps.DeleteFunc(y, lone)
	return maps.Equal(x, y)
}

// sameOffset reports whether two begin times come from one offset, such as "+2h".
func sameOffset(first, again *rows.UsedKey) bool {
	return 0 < first.Begin && first.Begin < again.Begin && math.Abs(again.Begin-again.At-(first.Begin-first.At)) <= beginSlack
}

// format3Digest is what the keys of formats 1 to 3 remember.
func format3Digest(spec *tuttiv1.JobSpec) uint64 {
	h := fnv.New64a()
	fmt.Fprint(h, spec.Name, "\x00", spec.Limit, "\x00", Where(spec))
	for _, piece := range spec.Pieces {
		fmt.Fprint(h, "\x00", piece.Script.GetText(), "\x00", site.Need(piece).String())
		for _, arg := range piece.Script.GetArgs() {
			fmt.Fprint(h, "\x00", arg)
		}
	}
	if spec.Array != nil || len(spec.After) > 0 {
		fmt.Fprint(h, "\x00", spec.Array.GetIndices(), "\x00", FormatAfter(spec.After...))
	}
	return h.Sum64()
}
