package jobspec

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/text/suggest"
)

const (
	// EventSoon is only for notices. It comes SoonBefore a promised start, or with the promise if that is later.
	EventSoon = "soon"
	// SoonBefore is the notice that it gives at most.
	SoonBefore = 10 * time.Minute
	// NotifyEnd stands for every final state.
	NotifyEnd = "end"
)

// NoNotices is the warning for a job that asks for notices on a site that cannot send them.
const NoNotices = "no notice will be sent, since the site file names no program to deliver them"

// WarnOfNotices says what keeps a job's notices from going where it has asked, or returns nothing.
func WarnOfNotices(notices site.Notices, owner, asked string) string {
	if !notices.Set() {
		return NoNotices
	} else if _, refused := notices.Address(owner, asked); refused != nil {
		return fmt.Sprintf("notices for %s will go to %s, since the site file's recipients do not include that address", refused[0], owner)
	}
	return ""
}

var finalWords = []string{"completed", "failed", "timeout", "cancelled"}

var notifyWords = slices.Concat(
	[]string{EventSubmitted, EventPromised, EventMoved, EventSoon, EventStarted, EventRequeued, EventHeld, NotifyEnd}, finalWords)

// Notifies reports whether a job has asked for a notice of an event.
func Notifies(spec *tuttiv1.JobSpec, event string) bool {
	return slices.Contains(spec.Notify, event) || slices.Contains(spec.Notify, NotifyEnd) && slices.Contains(finalWords, event)
}

// NotifiesOfArray reports whether an array is owed its one notice. Counts has its tasks by their final states.
// That notice also stands for any that was asked of the time before its end.
func NotifiesOfArray(spec *tuttiv1.JobSpec, counts []int32) bool {
	for state, count := range counts {
		if count > 0 && slices.Contains(spec.Notify, Word(tuttiv1.State(state))) {
			return true
		}
	}
	return slices.ContainsFunc(spec.Notify, func(word string) bool { return !slices.Contains(finalWords, word) })
}

func checkNotify(spec *tuttiv1.JobSpec) error {
	if len(spec.Notify) > 2*len(notifyWords) {
		return fmt.Errorf("notify names %d events, and there are only %d", len(spec.Notify), len(notifyWords))
	}
	for _, word := range spec.Notify {
		if !slices.Contains(notifyWords, word) {
			return fmt.Errorf("notify names the unknown event %.40q%s", word, suggest.Hint(word, notifyWords))
		}
	}
	if slices.Contains(spec.Notify, EventSoon) && (spec.Array != nil || len(spec.Pieces) == 1 && !spec.Book) {
		return errors.New(`notify can name "soon" only for one workflow or booking, since other jobs are promised no start`)
	}
	if err := CheckRecipients(spec.NotifyTo); err != nil {
		return fmt.Errorf("notify_to: %w", err)
	}
	return nil
}

// CheckRecipients refuses anything but names and plain addresses.
func CheckRecipients(to string) error {
	// A mailer could take anything else for an option, a file or a program.
	odd := func(c rune) bool {
		return !unicode.IsLetter(c) && !unicode.IsDigit(c) && !strings.ContainsRune("@._+-=,", c)
	}
	if len(to) > MaxName || strings.ContainsFunc(to, odd) || strings.Contains(","+to, ",-") {
		return fmt.Errorf("%.80q is not a list of users' names or mail addresses, with only commas between them", to)
	}
	return nil
}
