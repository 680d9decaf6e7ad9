package parent

import (
	"testing"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// Earlier releases promised holds end to end. One of those that is lost must fit its gap again.
func TestAWorkflowFromAnEarlierReleaseNeedsNoSlack(t *testing.T) {
	r := newRig(t)
	r.submit(spec("a", "b"))
	r.submit(spec("a", "b"))
	r.env.Put(core.NumberKey(submissionTable, first), &rows.ParentSubmission{Job: first, Spec: r.live[first].asked, Submitted: at(0)})
	r.drain()
	r.failOver()
	r.open(a)
	r.open(b)
	slacks := map[bool]int64{}
	for _, sent := range r.drain() {
		if part := sent.Message.GetToChild().GetWatch().GetPart(); part != nil {
			slacks[part.Job == first] = part.Slack
		}
	}
	if len(slacks) != 2 || slacks[true] != 0 || slacks[false] != int64(core.Slack) {
		t.Errorf("slacks, by whether the workflow is old: %v", slacks)
	}
}
