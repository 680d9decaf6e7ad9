package judge

import (
	"testing"

	"tutti/check/record"
)

// missDeadline has the plain job fail at its last start, which is at 102.
func (f *forge) missDeadline() {
	f.erase(plain, 0)
	f.ask("plain").Deadline, f.end(plain).State, f.end(plain).Reason = 162, record.Failed, "its deadline"
}

var deadlineForgeries = []forgery{
	{endsInTime, func(f *forge) { f.ask("plain").Deadline = 159 }},
	{failsThen, func(f *forge) { f.missDeadline(); f.end(plain).Ended = 108 }},
}

func TestAJobFailsForItsDeadlineOnlyOnceItMust(t *testing.T) {
	for _, r := range []*rule{failsThen, trueEnd} {
		onlyIf(t, r, (*forge).missDeadline, map[string]func(*forge){
			"it had time":    func(f *forge) { f.ask("plain").Deadline++ },
			"another reason": func(f *forge) { f.end(plain).Reason = "" },
		})
	}
}
