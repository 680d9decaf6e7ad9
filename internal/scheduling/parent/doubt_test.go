package parent

import (
	"testing"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A child's new leader counts a lease from its own start, which may be long after the partner was lost.
func TestAChildsDoubtIsShortenedButNeverLengthened(t *testing.T) {
	lease := core.LinkLease.Seconds()
	for own, want := range map[float64]string{lease + 20: "a doubt", lease: "", lease - 1: ""} {
		r := promised(t)
		r.cut(b)
		r.expect("a doubt")
		r.until(20)
		r.cut(a)
		report := reportIn(wire.Phase_PHASE_COMMITTED)
		report.Doubt = at(own)
		r.open(a, report)
		if r.expect(want); want != "" && r.sent[0].Message.GetToChild().GetDoubt().Until != at(lease) {
			t.Errorf("sent %v", r.sent[0].Message)
		}
	}
}
