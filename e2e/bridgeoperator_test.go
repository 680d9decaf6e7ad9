//go:build slurm

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/slurmlocal"
	"tutti/internal/lab/trace"
	"tutti/internal/server/launch"
)

// operator is another account that every Debian has.
const operator = "list"

// newOperatorsSite has a Slurm that hides others' jobs, and is yet to be brought up with the text. Its bridge runs as the
// operator, with a sudoers file of its own that lets it submit only the owner's jobs.
func newOperatorsSite(t *testing.T) (s *bridgedSite, text string) {
	t.Parallel()
	s = emptyBridgedSite(t)
	s.slurms[ash] = startSlurm(t, "ash", slurmlocal.Accounting, "PrivateData=jobs,reservations,usage")
	s.slurm(ash, "sacctmgr", "--immediate", "add", "account", "land")
	s.slurm(ash, "sacctmgr", "--immediate", "add", "user", operator, "account=land")
	sudoers := filepath.Join(s.work, "sudoers")
	s.binary = filepath.Join(s.work, "starter")
	check(t, os.WriteFile(sudoers, fmt.Appendf(nil, "Defaults !fqdn, !syslog, !mailerpath\n%s ALL=(%s) NOPASSWD:SETENV: /usr/bin/sbatch\n", operator, owner), 0o440))
	check(t, os.WriteFile(s.binary, fmt.Appendf(nil, `#!/bin/sh
[ "$2" = ash ] || exec %[1]s/tutti "$@"
chmod o+x "$5/.." && chown -R %[2]s "$5" 2>/dev/null
set -- "$1" "$2" "$3" "$4" "$5" "$6" # The folder of witnesses is root's.
exec unshare --mount sh -c 'mount --bind %[3]s /etc/sudoers && exec setpriv --reuid %[2]s --regid %[2]s --init-groups --pdeathsig KILL "$@"' sh %[1]s/tutti "$@"
`, s.work, operator, sudoers), 0o700))
	return s, "name = 'bridged'\n" + s.table(ash) + "rights = 'operator'\n[[cluster]]\nname = 'birch'\n[[cluster.nodes]]\nnames = 'birch[1-3]'\ncpus = 1\nmemory = '1G'\n"
}

func TestBridgeWorksAsAnOperator(t *testing.T) {
	s, text := newOperatorsSite(t)
	_, err := launch.Up(s.ctx, launch.Options{Dir: t.TempDir(), SiteFile: writeFile(t, "site.toml", text), Binary: s.binary, Test: true})
	if err == nil || !strings.Contains(err.Error(), "the account list lacks AdminLevel=Operator") {
		t.Fatalf("before it was an Operator, the bridge started with: %v", err)
	}
	s.slurm(ash, "sacctmgr", "--immediate", "modify", "user", operator, "set", "AdminLevel=Operator")
	s.eventually("the controller to hear of that", func() bool {
		return strings.Contains(s.slurm(ash, "scontrol", "show", "assoc_mgr", "flags=users", "users="+operator), "AdminLevel=Operator")
	})
	s.up(text)

	owners := s.submit(s.workflow(stamp+`echo $(id -un) $SLURM_JOB_USER ${SLURM_JOB_RESERVATION%%-*} ${SUDO_USER:-unset} | tee said; `+untilEnd, stamp)).Id
	own, strangers := s.spec(1, time.Minute, "id -un > own"), s.spec(1, time.Minute, "true", "true")
	own.Pieces, own.User, strangers.User = append(own.Pieces, strangers.Pieces[1]), operator, "nobody"
	if job := s.finish(s.submit(strangers).Id, tuttiv1.State_STATE_FAILED); !strings.Contains(job.Summary.Reason, `the sudoers rule "list ALL=(nobody) NOPASSWD:SETENV: /usr/bin/sbatch"`) {
		t.Errorf("a workflow that sudo refuses failed because %s", job.Summary.Reason)
	}
	if s.finish(s.submit(own).Id, tuttiv1.State_STATE_COMPLETED); s.read("own") != operator {
		t.Errorf("the operator's own script ran as %s", s.read("own"))
	}
	if said, want := s.read("said"), "games games tutti unset"; said != want {
		t.Errorf("the owner's script said %q, want %q", said, want)
	}
	s.touch("end")
	s.finish(owners, tuttiv1.State_STATE_COMPLETED)
	s.read("start-1")

	s.promise(s.workflow("true", "true"), 4*time.Minute)
	s.reservation()
	if triggers := s.slurm(ash, "strigger", "--get", "--noheader"); triggers != "" {
		t.Errorf("the controller has triggers: %s", triggers)
	}
	s.kill(ash, trace.AllReplicas)
	s.nothingLeft()
}
