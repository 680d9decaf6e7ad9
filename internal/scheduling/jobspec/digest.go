package jobspec

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
)

// beginSlack is how many seconds two tries may differ in their way to the scheduler.
const beginSlack = 30

// digested returns what a key remembers of its job.
func digested(spec *tuttiv1.JobSpec) *rows.UsedKey {
	return &rows.UsedKey{Settings: settingsDigest(spec, spec.Account), Variables: environmentDigest(spec)}
}

// settingsDigest covers every field but the environments and those that only describe the job,
// so a field that is added later is covered too.
func settingsDigest(spec *tuttiv1.JobSpec, account string) uint64 {
	settings := proto.CloneOf(spec)
	settings.Key, settings.Comment, settings.Begin, settings.Account = "", "", 0, account
	settings.Deadline = min(settings.Deadline, 1) // One such as "+2h" moves with the clock.
	// What the sender has looked up may differ between tries.
	settings.After = slices.DeleteFunc(settings.After, func(d *tuttiv1.Dependency) bool {
		return d.GetKind() == tuttiv1.Dependency_KIND_SINGLETON && d.Job != 0
	})
	for _, d := range settings.After {
		if d.GetKind() == tuttiv1.Dependency_KIND_AFTER_CORR {
			d.Kind, d.Indices = tuttiv1.Dependency_KIND_AFTER_OK, ""
		}
	}
	for piece := range EveryOption(settings.Pieces) {
		slices.Sort(piece.Features)
		if script := piece.Script; script != nil {
			script.Env, script.File = nil, ""
		}
	}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(settings) // it came encoded
	return digest(encoded)
}

func environmentDigest(spec *tuttiv1.JobSpec) uint64 {
	var text []byte
	for piece := range EveryOption(spec.Pieces) {
		if piece.Script != nil {
			text = append(appendVariables(text, ownVariables(piece.Script.Env)), 0)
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
func difference(first, again *rows.UsedKey, spec *tuttiv1.JobSpec) string {
	switch {
	case first.Origin != 0 && first.Origin == again.Origin:
		return ""
	case first.Settings != again.Settings && (first.Home == nil || again.Home == nil || first.Settings != settingsDigest(spec, *first.Home)):
		return "script or settings"
	case first.Variables != again.Variables:
		return "environment"
	case first.Begin != again.Begin && !sameOffset(first, again):
		return "begin time"
	}
	return ""
}

// sameOffset reports whether two begin times come from one offset, such as "+2h".
func sameOffset(first, again *rows.UsedKey) bool {
	return 0 < first.Begin && first.Begin < again.Begin && math.Abs(again.Begin-again.At-(first.Begin-first.At)) <= beginSlack
}
