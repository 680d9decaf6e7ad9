package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/hosting"
	"tutti/internal/scheduling/partners"
	"tutti/internal/text/hostlist"
	"tutti/internal/upkeep/folder"
)

func isGuest(job *tuttiv1.Job) bool { return strings.HasPrefix(job.Spec.Comment, hosting.GuestComment) }

// eachPair runs a test on each fixture that has partners.
func eachPair(t *testing.T, test func(t *testing.T, path string)) {
	t.Parallel()
	for _, path := range withPartners {
		t.Run(filepath.Base(path), func(t *testing.T) { test(t, path) })
	}
}

// openPartners prepares both sites, and puts each one's new card in the other's data.
func openPartners(t *testing.T, path string, prepare func(t *testing.T, path, place string) *fixture) (_ context.Context, home, host *fixture) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	home, host = prepare(t, path, homeSite), prepare(t, path, hostSite)
	for f, other := range map[*fixture]*fixture{home: host, host: home} {
		c, row := must(client.Open(other.dir.Credential())), &rows.Partnership{}
		parent, state := folder.Process(filepath.Join(string(f.dir), "processes", "parent-replica-1")), &rows.ReplicaState{}
		check(edit(parent.Data(), "s", state, func() {}))
		check(edit(parent.Data(), fmt.Sprint(state.Shelf)+string(core.NumberKey(partners.Table, 1)), row, func() { _, row.Card = c.Card() }))
		c.Close()
	}
	return ctx, home, host
}

func TestPartnersOpenWhole(t *testing.T) { eachPair(t, checkPartnersOpen) }

func checkPartnersOpen(t *testing.T, path string) {
	ctx, home, host := openPartners(t, path, unpack)
	offset := time.Until(host.Written)
	host.start(ctx, t, offset)
	home.start(ctx, t, offset)
	home.checkResumed(ctx, t)
	checkUsage(ctx, t, home.client)
	home.checkRetired(ctx, t)
	host.checkResumed(ctx, t)
	home.checkWaits(ctx, t)
}

func TestPartnersAreRestoredWhole(t *testing.T) { eachPair(t, checkPartnersRestore) }

func checkPartnersRestore(t *testing.T, path string) {
	ctx, home, host := openPartners(t, path, restore)
	host.start(ctx, t, 0)
	host.checkRestored(ctx, t)
	host.run(t, "partner", "resume", homeSite)
	// Any offset spares the wait for warnings to pass. The home has one until it is resumed.
	home.start(ctx, t, time.Nanosecond)
	home.run(t, "partner", "resume", hostSite)
	home.checkRestored(ctx, t)
	checkUsage(ctx, t, home.client)
	home.checkRetired(ctx, t)
	home.checkReleased(ctx, t)
	home.checkWaits(ctx, t)
}

func (f *fixture) checkRetired(ctx context.Context, t *testing.T) {
	if _, err := f.client.Submit(ctx, &spec{Limit: 60, Pieces: pieces("oak")}); err == nil || !strings.Contains(err.Error(), "retired") {
		t.Errorf("a job for the retired cluster got %v", err)
	}
}

// checkWaits wants a cap, a dependency or a doubt to keep its job waiting still, and an exclusion to be kept.
func (f *fixture) checkWaits(ctx context.Context, t *testing.T) {
	causes := map[string]tuttiv1.Cause{
		"capped": tuttiv1.Cause_CAUSE_CAPPED, "singleton": tuttiv1.Cause_CAUSE_DEPENDENCY, "aftercorr": tuttiv1.Cause_CAUSE_DEPENDENCY,
	}
	for _, job := range f.jobs {
		await(ctx, t, f.client, job, func(s *tuttiv1.Summary) bool {
			switch cause := causes[s.Name]; {
			case cause != 0 && job.Summary.State != tuttiv1.State_STATE_RUNNING:
				return s.Cause == cause
			case s.Name == "unsettled":
				return must(f.client.Settle(ctx, s.Id, true)).State == tuttiv1.State_STATE_COMPLETED
			case s.Name == "choosy":
				return slices.Contains(must(hostlist.Expand("fir[31-40]")), s.Nodes[0])
			}
			return true
		})
	}
}
