package child

import (
	"fmt"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/planner"
	"tutti/internal/text/units"
)

// whyNotSooner says what keeps a part whose turn has come from starting before its quote's
// estimate. It is empty if the part has room now.
func (c *Child) whyNotSooner(q *wire.Quote, e *planner.Entry) string {
	now, from := int64(c.env.Now()), q.KeptUntil-e.Lead()
	switch closed := c.reasonToWaitUntil(from); {
	case q.Estimate <= now:
		return ""
	case from <= now && q.Estimate <= now+e.Lead() && e.Margins().Lead > 0 && e.NotBefore <= from:
		return "its nodes there must be prepared first"
	case q.ClearBy > now:
		return "preemptible jobs there have their grace first"
	case from <= max(now, e.NotBefore):
		return beginReason
	case closed != "":
		return closed
	}
	nodes := units.Count(int(e.Nodes), "node")
	if at, _ := c.planner.AfterRuns(e, now, now); at >= from {
		return fmt.Sprintf("it needs %s there, and running jobs may keep too many until then", nodes)
	}
	return fmt.Sprintf("it needs %s there, and jobs that rank ahead or are already promised come first", nodes)
}
