package slurmcli

import (
	"strings"
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/scheduling/bridge"
)

func TestAScanShowsAnotherBridgesRunningPilot(t *testing.T) {
	t.Parallel()
	c, login := plainClient()
	login.job["State"], login.job["Name"] = "RUNNING", "tutti-0123abcd-1000-1-1-0"
	if s, err := c.Scan(nil); err != nil || len(s.OthersPilots) != 1 || s.OthersPilots[0].Label != "1000-1-1-0" || s.OthersPilots[0].State != bridge.Running {
		t.Errorf("got %+v and %v", s, err)
	}
}

func TestAPartitionThatForcesJobsToShareNodesIsNoUseToAPlainAccount(t *testing.T) {
	t.Parallel()
	for setting, named := range map[string]bool{"FORCE:4": true, "FORCE:1": false, "YES:4": false} {
		obstacles := parse(&Client{Slurm: site.Slurm{Rights: site.User}}, "", "OverSubscribe="+setting+" "+usualPartition).Obstacles
		if strings.Contains(strings.Join(obstacles, ""), "OverSubscribe") != named {
			t.Errorf("with %s the obstacles are %q", setting, obstacles)
		}
	}
}

// A partitionedLogin has a profile that names some partitions.
type partitionedLogin struct {
	cannedLogin
	partitions string
}

func (l *partitionedLogin) Account() (*Account, error) {
	return &Account{Partitions: l.partitions}, nil
}

func TestAProfileChoosesAPlainAccountsPartition(t *testing.T) {
	t.Parallel()
	for list, want := range map[string]string{"": "batch", "debug": "debug", "debug,batch": "batch", "debug,long": "debug"} {
		c := &Client{login: &partitionedLogin{partitions: list}}
		if got := parse(c, "", "PartitionName=debug Default=NO\n"+usualPartition).partition; got != want {
			t.Errorf("with %q it is %s", list, got)
		}
	}
}
