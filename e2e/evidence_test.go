package e2e

import (
	"context"
	"os"
	"strings"
	"time"

	"tutti/client"
)

// showIfFailed prints a failed test's jobs and logs, since its folders go with it and its timing may not come again.
// The site may be broken, so what cannot be read is left out.
func (s *site) showIfFailed(admin *client.Client) {
	const mostJobs, mostLines = 10, 10
	if !s.Failed() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	live, _ := admin.List(ctx, client.Filter{Partial: true, SkipEstimates: true})
	past, _ := admin.History(ctx, client.Search{})
	for _, summary := range append(live, past...)[:min(mostJobs, len(live)+len(past))] {
		if job, err := admin.Peek(ctx, summary.Id); err == nil {
			s.Logf("job: %v\nhistory: %v\nruns: %v", job.Summary, job.History, job.Runs)
		}
	}
	processes, _ := s.Folder.Processes()
	for _, p := range processes {
		text, _ := os.ReadFile(p.Log())
		lines := strings.Split(strings.TrimSpace(string(text)), "\n")
		s.Logf("the end of the log of %s:\n%s", p.Name(), strings.Join(lines[max(0, len(lines)-mostLines):], "\n"))
	}
}
