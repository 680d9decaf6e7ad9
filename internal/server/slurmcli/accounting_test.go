package slurmcli

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/site"
)

// usualLedger is cut down from what 22.05 prints. The QOS fast names its user as later versions do.
const usualLedger = `Association Records
ClusterName=c Account=root UserName= Partition= Priority=0 ID=1 ParentAccount= GrpJobs=N(1)
ClusterName=c Account=sci UserName= Partition= Priority=0 ID=3 ParentAccount=root(1) GrpTRES=cpu=N(4),node=3(1) GrpTRESMins=billing=1000(70) GrpTRESRunMins=billing=N(20) MaxTRESPJ=cpu=1
ClusterName=c Account=sea UserName= Partition= Priority=0 ID=4 ParentAccount=sci(3) GrpJobs=N(1)
ClusterName=c Account=sea UserName=ann(5) Partition=gpu Priority=0 ID=6 ParentAccount= MaxJobs=2(0) MaxSubmitJobs= MaxWallPJ=
ClusterName=c Account=sea UserName=ann(5) Partition= Priority=0 ID=5 ParentAccount= MaxJobs=4(1) MaxSubmitJobs=9(3) MaxWallPJ=60 MaxTRESPJ=cpu=80
QOS Records
QOS=normal(1) UsageRaw=0.000000 GrpJobs=N(0) MaxWallPJ= Priority=0 Account Limits= sea={MaxJobsPA=N(0)} User Limits= 5={MaxJobsPU=N(0)}
QOS=short(2) UsageRaw=0.000000 MaxWallPJ=10 Priority=0 Account Limits= undersea={MaxJobsPA=1(1)} User Limits= 55={MaxJobsPU=1(0)} 5={MaxJobsPU=1(1) MaxTRESPU=cpu=N(4)}
QOS=fast(3) UsageRaw=0.000000 MaxWallPJ=5 Priority=0 Account Limits= User Limits= ann(5)={MaxTRESPU=gres/gpu=8(4)}
`

func TestLimitsApplyInSlurmsOrder(t *testing.T) {
	a := &accounting{safe: true, partitionQOS: record{"gpu": "short"}, weights: record{"gpu": "CPU=1.5,Mem=0.25G,GRES/gpu=10"}}
	classes := []site.Class{{CPUs: 4, Memory: 8 << 30, GPUs: 2}}
	const group = "GrpTRES node of the account sci: 2+1/3; GrpTRESMins billing of the account sci: "
	for _, test := range []struct {
		partition, qos string
		overriding     []string
		want           string
	}{
		{"batch", "normal", nil, "MaxWall in minutes of ann in the account sea: 3+0/60; MaxTRESPerJob cpu of ann in the account sea: 8+0/80; " +
			"MaxJobs of ann in the account sea: 1+1/4; MaxSubmitJobs of ann in the account sea: 1+2/9; " + group + "24+90/1000"},
		{"gpu", "fast", nil, "MaxWall in minutes of the QOS short: 3+0/10; MaxJobsPerUser of the QOS short for ann: 1+1/1; " +
			"MaxTRESPerUser gres/gpu of the QOS fast for ann: 4+4/8; " + group + "168+90/1000"},
		{"gpu", "fast", []string{"fast"}, "MaxWall in minutes of the QOS fast: 3+0/5; MaxJobsPerUser of the QOS short for ann: 1+1/1; " +
			"MaxTRESPerUser gres/gpu of the QOS fast for ann: 4+4/8; " + group + "168+90/1000"},
	} {
		a.overriding = test.overriding
		var got []string
		holders := readLedger(usualLedger).holdersFor(payer{association{"sea", "ann", test.partition}, test.qos}, a)
		for _, l := range (tally{a, classes, test.partition, 1}).limits(holders) {
			got = append(got, fmt.Sprintf("%s: %g+%g/%g", l.Name, l.Need(0, 2, 3*time.Minute), l.Used, l.Most))
		}
		if !slices.Equal(got, strings.Split(test.want, "; ")) {
			t.Errorf("in %s and %s the limits are\n  %s\nwant\n  %s", test.partition, test.qos, strings.Join(got, "; "), test.want)
		}
	}
}

func BenchmarkLedgerOf20000Associations(b *testing.B) {
	var text strings.Builder
	for user := range 20_000 {
		fmt.Fprintf(&text, "ClusterName=c Account=sea UserName=u%d(%[1]d) Partition= Priority=0 %s\n", user, strings.Repeat("Other=N(0) ", 70))
	}
	output := text.String() + usualLedger
	for b.Loop() {
		readLedger(output).holdersFor(payer{association{"sea", "ann", "gpu"}, "fast"}, &accounting{})
	}
}
