package slurmcli

import (
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/bridge"
)

// A cannedLogin is one on which the account is ann42, and has one job.
type cannedLogin struct {
	job      record
	settings string
	asked    []string
}

func (*cannedLogin) Account() (*Account, error) { return &Account{Name: "ann42", UID: 42}, nil }

func (*cannedLogin) Receipts() (map[string]string, error) { return nil, nil }

func (*cannedLogin) RemoveReceipt(string) error { return nil }

var formatField = regexp.MustCompile(`([\w-]+):(\|\w+)`)

func (l *cannedLogin) Run(cmd Command) (said Result, _ error) {
	line := cmd.Name + " " + strings.Join(cmd.Args, " ")
	switch l.asked = append(l.asked, line); {
	case strings.HasSuffix(line, "show config"):
		said.Output = "Configuration data as of " + strconv.FormatInt(time.Now().Unix(), 10) + "\nSLURM_VERSION = 22.05.8\n" + l.settings
	case strings.HasSuffix(line, "show partition"):
		said.Output = "PartitionName=batch Default=YES State=UP Nodes=n1\n"
	}
	values := map[string]record{"squeue": l.job, "sinfo": {"NodeList": "n1", "StateLong": "idle", "CPUs": "1"}}[cmd.Name]
	for _, field := range formatField.FindAllStringSubmatch(line, -1) {
		said.Output += values[field[1]] + field[2]
	}
	return said, nil
}

func plainClient() (*Client, *cannedLogin) {
	c := New(site.Slurm{Rights: site.User}, &wire.PilotTicket{})
	login := &cannedLogin{job: record{"JobID": "7", "State": "PENDING", ownerField: "42", "Name": "renamed", folderField: "/"}}
	c.UseLogin(login, "ann")
	return c, login
}

func TestPlainAccountAsksOnlyForItsOwnJobsWhileTheyWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, login := plainClient()
		scan := func() (commands []string) {
			login.asked = nil
			s, err := c.Scan(map[bridge.JobID]string{{Number: 7, User: "ann"}: "1-1-1-0"})
			if err != nil || s.Obstacles != nil || !s.Unprivileged || len(s.Nodes) != 1 || len(s.Jobs) != 1 || s.Jobs[0].Label != "1-1-1-0" || s.Jobs[0].User != "ann" {
				t.Fatalf("got %+v and %v", s, err)
			}
			return login.asked
		}
		scan()
		for range plainConfigLife/time.Minute - 1 {
			time.Sleep(time.Minute)
			if asked := scan(); len(asked) != 1 || !strings.HasPrefix(asked[0], "squeue --user=42 ") {
				t.Fatalf("it asked %q", asked)
			}
		}
		login.job["State"] = "RUNNING"
		if asked := scan(); !slices.ContainsFunc(asked, func(line string) bool { return strings.HasPrefix(line, "sinfo") }) {
			t.Errorf("with a job that runs, it asked only %q", asked)
		}
	})
}

func TestPlainAccountIsToldThatItMayNotSeeTheNodes(t *testing.T) {
	c, login := plainClient()
	login.settings = "PrivateData = jobs,nodes\n"
	if _, err := c.Scan(nil); err == nil || !strings.Contains(err.Error(), "PrivateData=nodes") {
		t.Errorf("got %v", err)
	}
}

func TestPlainAccountServesOnlyItsOwner(t *testing.T) {
	c, login := plainClient()
	err := c.Submit(bridge.Submission{User: "ann42", Ticket: &wire.PilotTicket{}})
	submits := func(line string) bool { return strings.HasPrefix(line, "sbatch") }
	if _, refused := errors.AsType[bridge.Refusal](err); !refused || slices.ContainsFunc(login.asked, submits) {
		t.Errorf("got %v after %q", err, login.asked)
	}
}
