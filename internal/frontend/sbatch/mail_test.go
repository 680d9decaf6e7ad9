package sbatch

import (
	"strings"
	"testing"
)

func TestMailOptionsAskForNoticesAndRefuseNoScript(t *testing.T) {
	for _, test := range []struct{ args, events, to, warning string }{
		{"--mail-type=all", "end requeued started", "", ""},
		{"--mail-type=BEGIN,FAIL,TIME_LIMIT --mail-user=ann@example.org", "cancelled failed started timeout", "ann@example.org", ""},
		{"--mail-type=NONE", "", "", ""},
		{"--mail-type=END,ARRAY_TASKS", "end", "", `"ARRAY_TASKS" is ignored`},
		{"--mail-type=END --mail-user=$USER@example.org", "", "", "no notice will be sent"},
	} {
		job := mustRead(t, request("", strings.Fields("-M corvid -t 5 "+test.args)...))
		warnings := strings.Join(job.Warnings, "\n")
		if strings.Join(job.Spec.Notify, " ") != test.events || job.Spec.NotifyTo != test.to || !strings.Contains(warnings, test.warning) || test.warning == "" && warnings != "" {
			t.Errorf("%s gives %q to %q, and the warnings %q", test.args, job.Spec.Notify, job.Spec.NotifyTo, warnings)
		}
	}
}

func TestMailTypesAddUpAsInSlurm(t *testing.T) {
	for _, test := range []struct{ directives, args, events string }{
		{"--mail-type=begin\n#SBATCH --mail-type=end\n#SBATCH --mail-type=requeue", "", "end requeued started"},
		{"--mail-type=begin", "--mail-type=end", "end started"},
		{"--mail-type=begin", "--mail-type=none", "started"},
		{"--mail-type=begin,none,end", "--mail-type=requeue", "requeued"},
	} {
		job := mustRead(t, request(test.directives, strings.Fields("-M corvid -t 5 "+test.args)...))
		if got := strings.Join(job.Spec.Notify, " "); got != test.events {
			t.Errorf("%q with %q gives %q", test.directives, test.args, got)
		}
	}
}
