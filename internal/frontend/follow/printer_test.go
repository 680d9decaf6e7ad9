package follow

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/scripts/jobenv"
)

// Each job's output is read both before and after the job is heard of.
func TestAFileThatTheNextJobHasEmptiedIsReadOnceFromItsStart(t *testing.T) {
	for second, want := range map[string]string{"two, longer\n": "one\ntwo, longer\n", "2\n": "one\n2\n", "one\nmore\n": "one\nmore\n"} {
		path, shown := filepath.Join(t.TempDir(), "run.log"), &strings.Builder{}
		made, err := os.Create(path)
		if err != nil {
			t.Fatal(err)
		}
		files := jobenv.Identify(int(made.Fd()))
		made.Close()
		p := &printer{Request: Request{Stdout: shown, Piece: -1}, byPath: map[location]*file{}, labels: map[string]bool{}, restarts: map[uint64]uint32{}}
		p.read = func(f *file, buffer []byte, offset int64) ([]byte, int64, error) {
			return f.read(t.Context(), nil, buffer, offset)
		}
		job := func(id uint64, state tuttiv1.State) *tuttiv1.Job {
			return &tuttiv1.Job{
				Summary: &tuttiv1.Summary{Id: id, State: state}, Attempt: 1,
				Spec: &tuttiv1.JobSpec{Pieces: []*tuttiv1.Piece{{Script: &tuttiv1.Script{}}}}, Runs: []*tuttiv1.PieceRun{{Output: path, Files: files, Ended: 1}},
			}
		}
		const running, completed = tuttiv1.State_STATE_RUNNING, tuttiv1.State_STATE_COMPLETED
		if err := errors.Join(os.WriteFile(path, []byte("one\n"), 0o600), p.learn(job(1, running)), p.copyAll(false),
			os.WriteFile(path, []byte(second), 0o600), p.copyAll(false),
			p.learn(job(1, completed)), p.learn(job(2, running)), p.copyAll(false)); err != nil {
			t.Fatal(err)
		}
		if shown.String() != want {
			t.Errorf("it showed %q, want %q", shown, want)
		}
	}
}
