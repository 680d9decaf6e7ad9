package e2e

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tutti/client"
)

// showIfFailed prints a failed test's jobs, their output and its logs, since its folders go with it and its timing may not come again.
// The site may be broken, so what cannot be read is left out.
func (s *site) showIfFailed(admin *client.Client) {
	const mostJobs = 10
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
			for _, run := range job.Runs {
				s.showEnd(run.Output, run.Output)
			}
		}
	}
	processes, _ := s.Folder.Processes()
	for _, p := range processes {
		s.showEnd("the log of "+p.Name(), p.Log())
	}
}

func (s *site) showEnd(name, path string) {
	const mostLines = 10
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return // A script's output may be a pipe.
	}
	text, _ := os.ReadFile(path)
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	s.Logf("the end of %s:\n%s", name, strings.Join(lines[max(0, len(lines)-mostLines):], "\n"))
}

// keepIfFailed has a folder copied if the test fails, once all that is started after this call has been stopped.
func keepIfFailed(t *testing.T, dir string) string {
	t.Cleanup(func() {
		if t.Failed() {
			keep(t, dir)
		}
	})
	return dir
}

// keep copies a folder to one that outlasts the test. It leaves out large files, such as programs and bulk data.
func keep(t *testing.T, dir string) {
	kept := must(os.MkdirTemp("", "tutti-failed-"))(t) //nolint:usetesting // It must not be removed.
	said, _ := exec.Command("find", dir, "-type", "f", "-size", "-32M", "-exec", "cp", "--parents", "--preserve=timestamps", "-t", kept, "{}", "+").CombinedOutput()
	t.Logf("%s is kept in %s. %s", dir, kept, said)
}
