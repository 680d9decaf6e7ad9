package slurmcli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tutti/internal/scheduling/bridge"
)

const (
	oneNode = "n1¦allocated¦32¦1024¦0¦(null)¦(null)¦none¦node.example¦"
	// strangersPilot is a running job whose owner this machine cannot look up, as a script prints it.
	strangersPilot = `for last; do :; done; for field in $(echo "${last#--Format=}" | tr , ' '); do
case $field in JobID:*) printf 7;; State:*) printf RUNNING;; SubmitTime:*) printf 100;; UserID:*) printf 41002;; UserName:*) printf nobody;; esac
printf %s "${field#*:}"; done`
)

var annsPilot = map[bridge.JobID]string{{Number: 7, User: "ann", Submitted: 100e9}: "1000-1-1-0"}

// replace gives a canned client another script for one command.
func replace(t *testing.T, c *Client, name, script string) {
	if err := os.WriteFile(filepath.Join(c.Commands, name), []byte("#!/bin/sh\n"+script+"\n"), 0o700); err != nil {
		t.Fatal(err)
	}
}

func TestAKnownJobIsFoundWhateverOneListingSays(t *testing.T) {
	for story, squeue := range map[string]string{
		"its owner has no name":   strangersPilot,
		"a banner comes first":    "echo Welcome to 2 clusters; " + strangersPilot,
		"the listing is empty":    `case "$*" in *--jobs=7*) ;; *) exit;; esac; ` + strangersPilot,
		"slurm.conf has mistakes": "echo 'squeue: error: Ignoring obsolete option' >&2; " + strangersPilot,
	} {
		c := canned(t, oneNode, "", "")
		replace(t, c, "squeue", squeue)
		if s, err := c.Scan(annsPilot); err != nil || len(s.Jobs) != 1 || s.Jobs[0].User != "ann" || s.Jobs[0].Label != "1000-1-1-0" {
			t.Errorf("if %s, a scan gives %+v and %v", story, s, err)
		}
	}
}

func TestAJobIsGoneOnlyOnceSlurmDeniesIt(t *testing.T) {
	const whenAsked = `case "$*" in *--jobs=7*) echo "slurm_load_jobs error: %s" >&2; exit 1;; esac`
	for squeue, gone := range map[string]bool{
		strings.Replace(whenAsked, "%s", "Invalid job id specified", 1): true,
		strings.Replace(whenAsked, "%s", "Socket timed out", 1):         false,
		"echo 'squeue: error: Invalid user: 41002' >&2":                 false,
	} {
		c := canned(t, oneNode, "", "")
		replace(t, c, "squeue", squeue)
		if _, err := c.Scan(annsPilot); (err == nil) != gone {
			t.Errorf("with %q a scan gives %v", squeue, err)
		}
	}
}

func TestAUserWhoHadAnAccountIsNotRefusedForGoodAtOnce(t *testing.T) {
	c := canned(t, "", "", "")
	c.owners.note("ann", "41002")
	if err := c.Submit(bridge.Submission{User: "ann"}); !errors.Is(err, bridge.ErrVetoed) {
		t.Errorf("got %v", err)
	}
}

func TestAUserWhoIsNotFoundAtHerFirstJobIsNotRefusedForGoodAtOnce(t *testing.T) {
	if err := canned(t, "", "", "").Submit(bridge.Submission{User: "ann"}); !errors.Is(err, bridge.ErrVetoed) {
		t.Errorf("got %v", err)
	}
}

func TestAJobsNumberIsFoundAmongWhatSbatchPrints(t *testing.T) {
	for output, want := range map[string]uint64{
		"12": 12, "12;ash": 12, "-----\n  This is Ash 2\n-----\n12\nGoodbye": 12, "Checking quota... OK\nSubmitted batch job 12": 12, "12\n2027": 12, "Welcome": 0,
	} {
		c := canned(t, "", "12¦OURS-rank¦\n2027¦the owner's own¦", "")
		replace(t, c, "sbatch", "cat <<END\n"+output+"\nEND")
		if got, err := c.submit(c.sbatch("rank")); got != want || (err == nil) != (want != 0) {
			t.Errorf("%q gives %d and %v", output, got, err)
		}
	}
}

func TestANewJobThatSlurmDidNotShowIsCheckedLater(t *testing.T) {
	c := canned(t, "", "0¦renamed¦None¦batch¦(null)¦", "")
	cancelled, squeue := filepath.Join(c.Commands, "cancelled"), filepath.Join(c.Commands, "squeue")
	replace(t, c, "sbatch", "echo 12")
	replace(t, c, "scancel", "echo $* >"+cancelled)
	hidden := os.Rename(squeue, squeue+".away")
	_, err := c.submit(c.sbatch("rank"))
	if err := errors.Join(hidden, err, os.Rename(squeue+".away", squeue)); err != nil {
		t.Fatal(err)
	}
	_, _ = c.Scan(nil) // It is given too few fields.
	if words, err := os.ReadFile(cancelled); string(words) != "--user=0 12\n" {
		t.Errorf("scancel was given %q: %v", words, err)
	}
}
