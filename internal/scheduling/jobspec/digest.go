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
	return &rows.UsedKey{Settings: settingsDigest(spec, spec.Account), Variables: environmentDigest(spec), Details: detailsDigest(spec)}
}

// settingsDigest covers every field but the environments and those that only describe the job,
// so a field that is added later is covered too.
func settingsDigest(spec *tuttiv1.JobSpec, account string) uint64 {
	settings := proto.CloneOf(spec)
	settings.Key, settings.Comment, settings.SubmittedBy, settings.Begin, settings.Account = "", "", "", 0, account
	settings.StageHome = nil                      // The site may choose another for a later try.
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

// detailsDigest covers what the other two leave out, though a command can ask for it.
func detailsDigest(spec *tuttiv1.JobSpec) uint64 {
	var text []byte
	for _, d := range spec.After {
		if d.GetKind() == tuttiv1.Dependency_KIND_AFTER_CORR {
			text = fmt.Appendln(text, d.Job)
		}
	}
	for piece := range EveryOption(spec.Pieces) {
		text = append(appendVariables(text, lastEntries(piece.Script.GetEnv(), func(entry string) bool { return startsAs(entry, settable) })), 0)
	}
	return digest(text)
}

// Origin digests a command for a SubmitRequest: its words, among which are the files that it read, and its environment.
func Origin(words, env []string) uint64 {
	return FormerOrigin(words, slices.DeleteFunc(slices.Clone(env), func(entry string) bool { return startsAs(entry, ofLoginHost) }))
}

// FormerOrigin is the Origin of format 6, in which a login host's variables count.
func FormerOrigin(words, env []string) uint64 {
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
	case !sameTime(first.Begin, again.Begin, again.At-first.At):
		return "begin time"
	case first.Details == 0: // Format 6 saved no more.
	case !sameTime(first.Deadline, again.Deadline, again.At-first.At):
		return "deadline"
	case first.Origin != 0 && again.Origin != 0 && first.Details != again.Details:
		return "environment or dependencies"
	}
	return ""
}

// sameTime reports whether two times are equal, or come from one offset, such as "+2h", that was given so much later.
func sameTime(first, again, later float64) bool {
	return first == again || 0 < first && first < again && math.Abs(again-first-later) <= beginSlack
}
