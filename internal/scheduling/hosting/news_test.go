package hosting

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func TestAHomeIsNotToldWhatANodeProgramPrinted(t *testing.T) {
	for _, failure := range []string{jobspec.PrologFailed, jobspec.EpilogFailed, jobspec.HealthFailed} {
		run := &wire.RunStatus{}
		text := strings.ReplaceAll(`detail: "%" changes { latest { text: "lost p1 (%)" } loss { detail: "%" } }`, "%", failure+"exit 1: password=secret")
		if err := prototext.Unmarshal([]byte(text), run); err != nil {
			t.Fatal(err)
		}
		veil(run)
		if strings.Contains(run.String(), "secret") || run.Changes.Latest[0].Text != "lost p1 ("+strings.TrimSuffix(failure, ": ")+")" {
			t.Errorf("it is told %v", run)
		}
	}
}
