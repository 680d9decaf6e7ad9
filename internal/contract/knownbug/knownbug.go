// Package knownbug marks a test that shows a bug which is still open, or a limit. The README
// describes each bug, and the manual each limit.
package knownbug

import "testing"

// Expect ends a test that is expected to fail. wrong is what the system did wrong, or nil
// if it did right. That fails the build, so that the mark and the known issue go with the
// bug. A failure of the test's set-up is reported as in any test.
func Expect(t testing.TB, issue string, wrong error) {
	t.Helper()
	if wrong == nil {
		t.Fatalf("the known issue %q no longer shows: make this an ordinary test, and take it out of the README", issue)
	}
	t.Skipf("expected failure, for the known issue %q: %v", issue, wrong)
}
