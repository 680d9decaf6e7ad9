package daemon

import (
	"fmt"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/scripts/watchdog"
	"tutti/internal/text/term"
)

func (d *daemon) deliverer(env core.SchedulerEnv) lobby.Deliverer {
	return func(notice *rows.Notice, done func(failure string)) {
		var failure string
		to, _ := d.Site.Notices.Address(notice.Event.User, notice.To)
		env.Background(func() {
			failure = watchdog.RunProgram(d.home.Programs(), d.Site.Notices.Program, d.log, noticeVariables(d.Site.Name, to, notice.Event))
		}, func() {
			if failure != "" {
				d.log.Warn("a notice could not be delivered", "job", notice.Event.Id, "event", notice.Event.Event, "to", to,
					"given_up", lobby.IsLastTry(env, notice), "why", failure)
			}
			done(failure)
		})
	}
}

// noticeVariables escapes all that a user has written, so that none of it can begin a line of a mail.
func noticeVariables(site, to string, e *tuttiv1.JobEvent) []string {
	subject := term.Escape(fmt.Sprintf("Job %s %s", jobspec.EventLabel(e), inWords(e)))
	text := fmt.Sprintf("%s.\n\nSite: %s\nUser: %s\nTime: %s\n", subject, site, term.Escape(e.User), showTime(e.Time))
	if e.ExitCode != 0 {
		text += fmt.Sprintf("Exit code: %d\n", e.ExitCode)
	}
	if e.Reason != "" {
		text += fmt.Sprintf("Details: %s\n", term.Escape(e.Reason))
	}
	return []string{
		"TUTTI_TO=" + to, "TUTTI_SUBJECT=" + subject, "TUTTI_TEXT=" + text,
		"TUTTI_EVENT=" + e.Event, fmt.Sprint("TUTTI_JOB_ID=", e.Id), "TUTTI_USER=" + e.User,
	}
}

func inWords(e *tuttiv1.JobEvent) string {
	switch e.Event {
	case jobspec.EventPromised:
		return "is promised a start at " + showTime(e.Start)
	case jobspec.EventMoved:
		return "has been moved to start at " + showTime(e.Start)
	case jobspec.EventSoon:
		return "is about to start, at " + showTime(e.Start)
	case jobspec.EventStarted, "completed", "failed":
		return "has " + e.Event
	case "timeout":
		return "has reached its time limit"
	}
	return "has been " + e.Event
}

func showTime(seconds float64) string {
	return time.Unix(int64(seconds), 0).Format(time.DateTime + " MST")
}
