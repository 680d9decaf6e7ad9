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

// incidental starts the entries of an environment that describe the shell, the login or the
// job from which a command ran. They change by themselves between two tries.
var incidental = []string{
	"_=", "OLDPWD=", "SHLVL=", "COLUMNS=", "LINES=", "TERM=", "COLORTERM=", "DISPLAY=", "WINDOWID=", "WINDOW=", "STY=", "TMUX=", "TMUX_PANE=",
	"GPG_TTY=", "KRB5CCNAME=", "DBUS_SESSION_BUS_ADDRESS=", "INVOCATION_ID=", "JOURNAL_STREAM=", "SYSTEMD_EXEC_PID=", "SLURM_SUBMIT_HOST=",
	"SSH_CLIENT=", "SSH_CONNECTION=", "SSH_TTY=", "SSH_AUTH_SOCK=", "SSH_AGENT_PID=", "XDG_SESSION_", "TUTTI_",
}

// digested returns what a key remembers of its job. It covers every field but those that
// only describe the job, so a field that is added later is covered too.
func digested(spec *tuttiv1.JobSpec) *rows.UsedKey {
	var environments []byte
	settings := proto.CloneOf(spec)
	settings.Key, settings.Comment, settings.Begin = "", "", 0
	for piece := range EveryOption(settings.Pieces) {
		slices.Sort(piece.Features)
		if script := piece.Script; script != nil {
			environments = append(appendEnvironment(environments, script.Env), 0)
			script.Env, script.File = nil, ""
		}
	}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(settings) // the spec has been checked
	return &rows.UsedKey{Settings: digest(encoded), Environment: digest(environments)}
}

// appendEnvironment adds each variable's last entry, in order of name.
func appendEnvironment(text []byte, env []string) []byte {
	entries := make(map[string]string, len(env))
	for _, entry := range env {
		if !slices.ContainsFunc(incidental, func(start string) bool { return strings.HasPrefix(entry, start) }) {
			name, _, _ := strings.Cut(entry, "=")
			entries[name] = entry
		}
	}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		text = append(append(text, entries[name]...), 0)
	}
	return text
}

func digest(data []byte) uint64 {
	sum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(sum[:])
}

// difference names what sets a spec apart from the job that its key made, or returns "".
func difference(first, again *rows.UsedKey, spec *tuttiv1.JobSpec) string {
	switch {
	case first.Digest != 0 && first.Digest == format3Digest(spec) && !HasChoice(spec.Pieces) && !spec.Book:
	case first.Settings != again.Settings:
		return "script or settings"
	case first.Environment != again.Environment:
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
