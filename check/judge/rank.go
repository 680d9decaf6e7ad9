package judge

import (
	"slices"
	"strings"

	"tutti/check/record"
)

var (
	noOvertaking = newRule(ranked, "no job overtakes a like job of higher priority, or its owner's earlier one")
	inPlace      = newRule(ranked, "priority, fair-share and backfill give the order that was worked out in advance")
)

// plain reports whether a job was in the queue from its submission to its first attempt.
func (j *job) plain() bool {
	return !j.Workflow() && j.Tasks == 0 && !j.Held && j.After == "" && j.Begin == 0 &&
		len(j.calls[record.Hold])+len(j.calls[record.Priority]) == 0 && len(j.attempts) > 0 && !j.triedEarlier()
}

func (t *trial) judgeRank() {
	type likeness struct {
		cluster     string
		nodes, gpus int
		needs       record.Kind
		limit       float64
		exclude     string
	}
	alike := map[likeness][]*job{}
	for _, j := range t.jobs {
		if piece := j.Pieces[0]; j.plain() {
			like := likeness{piece.Cluster, piece.Nodes, piece.GPUs, piece.Needs, j.Limit, strings.Join(piece.Exclude, ",")}
			alike[like] = append(alike[like], j)
		}
	}
	for _, jobs := range alike {
		for _, high := range jobs {
			for _, low := range jobs {
				earlier := high.Priority == low.Priority && high.Account == low.Account && high.acked < low.firstSent(record.Submit)
				due, went := t.turn(high), t.turn(low)
				if (earlier || high.Priority > low.Priority && high.acked < went-slack) && due > low.firstSent(record.Submit) {
					t.check(noOvertaking, due <= high.late.deadline(went, slack), "%v started at %.2f, and %v at %.2f", low, went, high, due)
				}
			}
		}
	}
}

func (t *trial) judgeRounds() {
	rounds := map[int][]*job{}
	for _, j := range t.jobs {
		if j.Round != 0 && len(j.attempts) > 0 {
			rounds[j.Round] = append(rounds[j.Round], j)
		}
	}
	for _, jobs := range rounds {
		slices.SortFunc(jobs, func(a, b *job) int { return a.Place - b.Place })
		first, last := jobs[0], jobs[len(jobs)-1]
		// Failed nodes change what fits, and late news changes usage.
		if first.late.touch(first.firstSent(record.Submit), last.attempts[0].from) {
			continue
		}
		for i, next := range jobs[1:] {
			t.check(inPlace, jobs[i].attempts[0].from < next.attempts[0].from, "%v started before %v", next, jobs[i])
		}
	}
}
