package follow

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

func TestAFileThatTheNextJobHasEmptiedIsReadFromItsStart(t *testing.T) {
	for appends, second := range map[bool]string{false: "two, which is longer\n", true: "one\ntwo, which is longer\n"} {
		path, shown := filepath.Join(t.TempDir(), "run.log"), &strings.Builder{}
		p := &printer{Request: Request{Stdout: shown, Piece: -1}, byPath: map[string]*file{}, labels: map[string]bool{}, restarts: map[uint64]uint32{}}
		for i, text := range []string{"one\n", second} {
			job := &tuttiv1.Job{
				Summary: &tuttiv1.Summary{Id: uint64(i + 1), State: tuttiv1.State_STATE_COMPLETED}, Attempt: 1,
				Spec: &tuttiv1.JobSpec{Pieces: []*tuttiv1.Piece{{Script: &tuttiv1.Script{Append: appends}}}},
				Runs: []*tuttiv1.PieceRun{{Output: path, Ended: 1}},
			}
			if err := errors.Join(os.WriteFile(path, []byte(text), 0o600), p.learn(job), p.copyAll(false), p.learn(job), p.copyAll(false)); err != nil {
				t.Fatal(err)
			}
		}
		if shown.String() != "one\ntwo, which is longer\n" {
			t.Errorf("with append %v, it showed %q", appends, shown)
		}
	}
}
