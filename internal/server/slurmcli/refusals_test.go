package slurmcli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/bridge"
)

func TestEveryFailureOfSbatchIsARefusalButForTheControllersOwn(t *testing.T) {
	const failed = "sbatch: error: Batch job submission failed: "
	c := canned(t, "", "", "")
	for complaint, want := range map[string]string{
		failed + "Invalid account or account/partition combination specified":                                        "final",
		failed + "Requested topology configuration is not available":                                                 "final",
		"sbatch: error: ask the desk\n" + failed + "Unspecified error":                                               "veto",
		"sbatch: error: ask the desk\n" + failed + "Node count specification invalid":                                "veto",
		"sbatch: error: ask the desk, and try again\n" + failed + "Unspecified error":                                "veto",
		"sbatch: error: Invalid account, see desk\n" + failed + "Unspecified error":                                  "veto",
		failed + "Job violates accounting/QOS policy (job submit limit, user's size and/or time limits)":             "veto",
		"sbatch: error: AssocMaxSubmitJobLimit\n" + failed + "Job violates accounting/QOS policy (job submit limit)": "fault",
		failed + "Words of a later version":                                                                          "veto",
		"sbatch: error: cli_filter plugin terminated with error":                                                     "veto",
		failed + "Unable to contact slurm controller (connect failure)":                                              "fault",
		failed + "Socket timed out on send/recv operation":                                                           "fault",
		failed + "I/O error writing script/environment to file":                                                      "fault",
		failed + "Protocol authentication error":                                                                     "fault",
		"sbatch: error: Slurm job queue full, sleeping and retrying":                                                 "fault",
		"": "fault",
	} {
		if err := os.WriteFile(filepath.Join(c.Commands, "sbatch"), []byte("#!/bin/sh\necho '"+complaint+"' >&2\nexit 1\n"), 0o700); err != nil {
			t.Fatal(err)
		}
		_, err := c.submit(c.sbatch("rank"))
		err, got := sorted(err), "fault"
		if _, final := errors.AsType[bridge.Refusal](err); final {
			got = "final"
		} else if errors.Is(err, bridge.ErrVetoed) {
			got = "veto"
		}
		if got != want || strings.Contains(complaint, "desk") != strings.Contains(err.Error(), "desk") {
			t.Errorf("%q is a %s, want a %s: %v", complaint, got, want, err)
		}
	}
}

func TestAJobThatAPluginHasMadeUselessIsRefused(t *testing.T) {
	c := canned(t, "", "", "")
	config := &config{partition: "batch", partitions: record{"batch": "n[1-4]", "short": "n[1-4]", "half": "n[3-4]", "wide": "n[1-8]"}}
	probe, ours := bridge.Submission{Size: 2}, c.prefix+"1000-1-1"
	reserved := bridge.Submission{Size: 2, Names: "n[1-2]", Ticket: &wire.PilotTicket{}, Reservation: "1000-1-1"}
	queued := bridge.Submission{Size: 2, Names: "n[1-3]", Excluded: "n4", Ticket: &wire.PilotTicket{}}
	for _, test := range []struct {
		job                            bridge.Submission
		reason, partition, reservation string
		want                           string
	}{
		{probe, "BeginTime", "half", "(null)", ""},
		{probe, "JobHeldAdmin", "batch", "(null)", "holds"},
		{reserved, "Reservation", "batch", ours, ""},
		{reserved, "JobHeldUser", "batch", ours, "holds"},
		{reserved, "None", "batch", "(null)", "takes"},
		{reserved, "None", "wide", ours, ""},
		{reserved, "None", "half", ours, "moves"},
		{queued, "JobHeldAdmin", "batch", "(null)", ""},
		{queued, "None", "short,half", "(null)", ""},
		{queued, "None", "half", "(null)", "moves"},
		{queued, "None", "wide", "(null)", "moves"},
	} {
		change := c.harmfulChange(config, test.job, record{"Reason": test.reason, "Partition": test.partition, "Reservation": test.reservation})
		if verb, _, _ := strings.Cut(change, " "); verb != test.want {
			t.Errorf("%+v: got %q", test, change)
		}
	}
}
