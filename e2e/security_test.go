package e2e

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/client"
)

func (s *site) as(user string) *client.Client { return s.open(must(s.IssueUser(user, false))(s)) }

func (s *site) denied(what string, err error) {
	s.Helper()
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != connect.CodePermissionDenied {
		s.Errorf("%s: got %v, want a denial", what, err)
	}
}

func TestUsersAreKeptApart(t *testing.T) {
	s := newSite(t)
	ann, bob := s.as("ann"), s.as("bob")
	for _, scripts := range [][]string{{"echo secret"}, {"echo secret", "true"}} {
		spec := s.spec(1, time.Hour, scripts...)
		spec.Begin, spec.Pieces[0].Script.Env = float64(time.Now().Add(time.Hour).Unix()), []string{"TOKEN=secret"}
		id := must(ann.Submit(s.ctx, spec))(t).Id

		_, err := bob.Cancel(s.ctx, id)
		s.denied("cancelling another's job", err)
		for _, reader := range []*client.Client{ann, s.client, bob} {
			job := must(reader.Get(s.ctx, id))(t)
			if seen := strings.Contains(job.String(), "secret"); seen != (reader != bob) || job.Summary.State == tuttiv1.State_STATE_CANCELLED {
				t.Errorf("%s sees %v", reader.User(), job)
			}
		}
		must(s.client.Cancel(s.ctx, id))(t)

		spec.User = "ann"
		_, err = bob.Submit(s.ctx, spec)
		s.denied("submitting as another", err)
		spec.User, spec.Priority = "", 1
		_, err = bob.Submit(s.ctx, spec)
		s.denied("setting a priority", err)
	}
	if jobs := must(bob.List(s.ctx, client.Filter{}))(t); len(jobs) > 0 {
		t.Errorf("refused submissions left %v", jobs)
	}
}

func TestAScriptRunsAsItsOwnerOrNotAtAll(t *testing.T) {
	s := newSite(t)
	submit := func(user, script string) uint64 {
		spec := s.spec(1, time.Minute, script, script)
		for _, piece := range spec.Pieces {
			piece.Script.Dir, piece.Script.Output = "/", os.DevNull
		}
		return must(s.as(user).Submit(s.ctx, spec))(t).Id
	}
	run := func(user, script string, want tuttiv1.State) { s.finish(submit(user, script), want) }
	held := s.await(submit("no-such-account", "true"), "held", func(job *tuttiv1.Job) bool {
		return job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES
	})
	if !strings.Contains(held.Summary.Reason, `no account named "no-such-account"`) {
		t.Errorf("its reason is %q", held.Summary.Reason)
	}
	for _, event := range held.History {
		if strings.HasPrefix(event.Text, "started") || strings.HasPrefix(event.Text, "requeued") && !strings.Contains(event.Text, "did not start") {
			t.Errorf("with no account, it has %v", event)
		}
	}
	if os.Geteuid() == 0 {
		run("nobody", `[ "$(id -un)" = nobody ]`, tuttiv1.State_STATE_COMPLETED)
	} else {
		run("nobody", "true", tuttiv1.State_STATE_FAILED)
	}
}

func TestAStrangerLearnsNoPathFromAJobThatCouldNotStart(t *testing.T) {
	s := newSite(t)
	spec := s.spec(1, time.Hour, "true")
	spec.Pieces[0].Script.Dir = s.work + "/secret"
	id := s.finish(s.submit(spec).Id, tuttiv1.State_STATE_FAILED).Summary.Id
	if reason := must(s.as("stranger").Get(s.ctx, id))(t).Summary.Reason; strings.Contains(reason, "secret") || !strings.Contains(reason, "folder: no such") {
		t.Errorf("the reason is %q", reason)
	}
}

func TestSchedulersListenOnLoopbackOnly(t *testing.T) {
	for _, scheduler := range newSite(t).Admin.Schedulers {
		for _, address := range scheduler.Addresses {
			if host, _, _ := net.SplitHostPort(address); !net.ParseIP(host).IsLoopback() {
				t.Errorf("%s listens on %s", scheduler.Name, address)
			}
		}
	}
}

func TestAnAdminsStepInAUsersJobHasOnlyTheVariablesThatItNames(t *testing.T) {
	t.Parallel()
	s := openFacility(t, 0)
	spec := s.spec(1, time.Minute, "sleep 60")
	id := must(s.as(guestAccount(t).Username).Submit(s.ctx, spec))(t).Id
	s.await(id, "its start", inState(tuttiv1.State_STATE_RUNNING))
	s.wantOnlyNamedVariables("TUTTI_CREDENTIAL="+must(s.IssueUser("ops", true))(t), fmt.Sprint(id))
}

func TestAStepAtAPartnerHasOnlyTheVariablesThatItNames(t *testing.T) {
	t.Parallel()
	home, host := newFacility(t, "inland", "ash", 0), openFacility(t, 0)
	join(home, host, time.Millisecond)
	host.offer(home)
	home.wantOnlyNamedVariables("", fmt.Sprint(home.running(home.across(host, "sleep 60", "sleep 60")).Summary.Id, "+1"))
}

func (s *site) wantOnlyNamedVariables(setting, job string) {
	s.Helper()
	run, token := s.slurmShell(), rand.Text()
	for options, want := range map[string]string{"": "<>", "--export=NONE": "<>", "--export=ALL,NAMED": "<given>", "--pty": "<>", "--pty --export=ALL,NAMED": "<given>"} {
		// The owner can read the variables of any process in the job, such as the step's srun.
		look := `grep -lsz "^TUTTI_JOB_ID=" $(grep -lsz "^TOKEN=` + token + `" /proc/[0-9]*/environ) /dev/null; echo "<$TOKEN$NAMED>"`
		out, code := run(fmt.Sprintf("%s TOKEN=%s NAMED=given srun --jobid %s --overlap %s /bin/sh -c '%s' </dev/null", setting, token, job, options, look))
		if !strings.HasSuffix(strings.TrimSpace(out), want) || strings.Contains(out, "environ") || code != 0 {
			s.Errorf("srun %s exited with %d and said %q, want %q", options, code, out, want)
		}
	}
}

func TestACommandInAJobTakesNoInputOnceItsCredentialHasExpired(t *testing.T) {
	const life = 15 * time.Second
	sh, s := newOperatedSite(t, smallSite)
	id := s.running(s.spec(1, time.Hour, untilEnd)).Summary.Id
	sh.run(0, "credential", "ops", "--admin", "--valid", life.String())
	expired := time.After(life + time.Second)
	visit := s.visitor("exec", id, "--credential", sh.home+"/ops.pem", "--", "sh", "-c", "echo > inside; exec tee typed")
	in := must(visit.StdinPipe())(t)
	check(t, visit.Start())
	s.read("inside")
	<-expired
	must(io.WriteString(in, "too late\n"))(t)
	s.wantFrom(s.visitor("exec", id, "--", "sh", "-c", "sleep 2; test ! -s typed"), 0, "")
	check(t, visit.Process.Kill())
	_ = visit.Wait()
}
