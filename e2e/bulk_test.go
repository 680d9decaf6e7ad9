package e2e

import (
	"fmt"
	"strings"
	"testing"

	"tutti/internal/scheduling/jobspec"
)

func TestEveryTaskOfTheLargestArrayIsChangedByName(t *testing.T) {
	sh, _ := newOperatedSite(t, smallSite)
	sh.run(0, "submit", "-M", "ash", "-t", "1m", "--begin", "+1h", "--array", fmt.Sprint("1-", jobspec.MaxTasks))
	var tasks []string
	for index := range jobspec.MaxTasks {
		tasks = append(tasks, fmt.Sprint("1001_", index+1))
	}
	for _, step := range [][2]string{{"hold", "held"}, {"cancel", "cancelled"}} {
		if out := sh.run(0, append(step[:1:1], tasks...)...); strings.Count(out, "\n") != len(tasks) || strings.Count(out, step[1]) < len(tasks) {
			t.Errorf("%s printed %d lines:\n%.500s", step[0], strings.Count(out, "\n"), out)
		}
	}
}
