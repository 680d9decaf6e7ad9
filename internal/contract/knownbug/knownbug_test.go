package knownbug

import (
	"errors"
	"runtime"
	"testing"
)

// spy notes how a test ended.
type spy struct {
	testing.TB
	ended string
}

func (s *spy) Helper()               {}
func (s *spy) Fatalf(string, ...any) { s.ended = "failed"; runtime.Goexit() }
func (s *spy) Skipf(string, ...any)  { s.ended = "skipped"; runtime.Goexit() }

func TestABugThatIsGoneFailsTheBuild(t *testing.T) {
	for wrong, want := range map[error]string{nil: "failed", errors.New("it ran twice"): "skipped"} {
		s, done := &spy{}, make(chan struct{})
		go func() {
			defer close(done)
			Expect(s, "an issue", wrong)
		}()
		if <-done; s.ended != want {
			t.Errorf("with %v the test has %s, want %s", wrong, s.ended, want)
		}
	}
}
