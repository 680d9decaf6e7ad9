package judge

import (
	"slices"

	"tutti/check/record"
)

const lending = "Lending reserved nodes"

var (
	onlyBorrowers = newRule(lending, "only preemptible jobs have a reservation's idle nodes")
	getsBack      = newRule(lending, "its own job starts within their grace and 5 s, or 5 s more if a leader is lost")
)

func (t *trial) judgeLending(j *job) {
	i := slices.IndexFunc(t.calls[record.Reserve], func(call *record.Call) bool { return call.Name == record.Lent && call.Outcome == record.OK })
	if i < 0 || j.Preemptible || !slices.Contains(j.Clusters(), record.Lender) {
		return
	}
	if j.Reservation == record.Lent {
		t.judgeHaste(getsBack, j)
		return
	}
	for _, a := range j.attempts {
		if slot := t.calls[record.Reserve][i]; slot.Back < a.launch && a.from < slot.Until {
			nodes := t.firmGPUs(a.from)
			t.check(onlyBorrowers, nodes <= record.LentNodes, "%v started at %.2f, when such jobs had %d nodes with GPUs", j, a.from, nodes)
		}
	}
}

// firmGPUs counts the lender's nodes with GPUs that jobs have at some time, which are neither preemptible nor in that reservation.
func (t *trial) firmGPUs(at float64) (nodes int) {
	for _, node := range record.NodesOf(record.Lender) {
		if _, _, gpus := t.Locate(node); gpus {
			if j, script := t.lastScriptOn(node, at); script != nil && at <= script.Last && !j.Preemptible && j.Reservation != record.Lent {
				nodes++
			}
		}
	}
	return nodes
}
