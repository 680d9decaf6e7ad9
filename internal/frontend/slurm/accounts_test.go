package slurm

import (
	"testing"
	"time"
)

// Scripts cut these columns by their places, which are those that Slurm 22.05 printed.
func TestAssociationsHaveSlurmsColumns(t *testing.T) {
	r := newRig(t)
	r.prints("sshare -UP -M basalt", "Account|User|RawShares|NormShares|RawUsage|EffectvUsage|FairShare|Cluster", "lab|ann||0.000000|0|||basalt")
	r.prints("sshare -UhP -M basalt -o Account", "lab")
	r.prints("sacctmgr -nP show user ann cluster=basalt", "ann|lab|basalt")
	r.prints("sacctmgr -nP show assoc user=ann cluster=basalt", "basalt|lab|ann")
}

func TestADateWithNoYearIsInTheLastTwelveMonths(t *testing.T) {
	now := time.Date(2027, 6, 15, 12, 0, 0, 0, time.UTC)
	for text, want := range map[string]string{
		"0301": "2027-03-01 00:00:00", "3/1": "2027-03-01 00:00:00", "12.31": "2026-12-31 00:00:00", "0630": "2027-06-30 00:00:00", "03/01-18:30": "2027-03-01 18:30:00",
		"030126": "2026-03-01 00:00:00", "1203-04-05": "1203-04-05 00:00:00", "09:30": "2027-06-15 09:30:00",
	} {
		if got, err := parsePast(text, now); err != nil || got.Format(time.DateTime) != want {
			t.Errorf("%s gives %v, %v", text, got, err)
		}
	}
}
