package sbatch

import (
	"fmt"
	"strings"
	"testing"

	"tutti/internal/scheduling/jobspec"
)

func TestEachPartOfAHetjobHasItsSignal(t *testing.T) {
	const script, steps = "signal USR1 to its script@30", "signal TERM to its steps@60"
	for _, c := range []struct {
		first, second, want string
		warned              bool
	}{
		{"--signal=B:USR1@30", "", script + ", " + script, false},
		{"--signal 15", "", steps + ", " + steps, false},
		{"", "--signal=R:sigterm", "none, " + steps, false},
		{"", "--signal=B:10@30", script + ", " + script, false},
		{"--signal=RB:SIGUSR1@30", "--signal=TERM", script + ", " + steps, false},
		{"--signal=TERM", "--signal=B:USR1@30", steps + ", " + script, true},
	} {
		job := mustRead(t, request("-t 5 -p basalt "+c.first+"\nhetjob\n-p corvid "+c.second))
		var got []string
		for _, piece := range job.Spec.Pieces {
			if warning := piece.Script.Warning; warning == nil {
				got = append(got, "none")
			} else {
				got = append(got, fmt.Sprint(jobspec.DescribeSignal(warning.Signal), "@", warning.Before))
			}
		}
		if strings.Join(got, ", ") != c.want || len(job.Warnings) > 0 != c.warned {
			t.Errorf("%+v: got %q, and the warnings %q", c, got, job.Warnings)
		}
	}
}

func TestABadSignalIsRefusedWithItsCause(t *testing.T) {
	for value, want := range map[string]string{
		"USR3": "not a signal", "0": "not a signal", "65": "not a signal", "SIG": "not a signal", "B:": "not a signal", "@5": "not a signal",
		"USR1@65536": "0 to 65535", "USR1@-1": "0 to 65535", "USR1@5m": "0 to 65535", "USR1@": "0 to 65535", "X:USR1": "[B:]",
	} {
		if _, err := Read(request("-t 5 --signal=" + value)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", value, err, want)
		}
	}
}
