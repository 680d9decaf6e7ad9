package slurmcli

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/scheduling/bridge"
)

// roundingError is more than a sum of weights can be out by.
const roundingError = 1e-9

// A measure is what a limit counts.
type measure uint8

const (
	inJobs measure = iota
	inSubmissions
	inMinutes
	inResources
	inResourcesOfANode
	inResourceMinutes
	// inLeastResources is a least amount.
	inLeastResources
)

// A kindOfLimit has its field in a QOS and in an association, either of which may be "".
type kindOfLimit struct {
	ofQOS, ofAssociation string
	measure              measure
	shared, spent        bool
}

var kindsOfLimit = []kindOfLimit{
	{ofQOS: "MaxWallPJ", ofAssociation: "MaxWallPJ", measure: inMinutes},
	{ofQOS: "MaxTRESPJ", ofAssociation: "MaxTRESPJ", measure: inResources},
	{ofQOS: "MaxTRESPN", ofAssociation: "MaxTRESPN", measure: inResourcesOfANode},
	{ofQOS: "MaxTRESMinsPJ", ofAssociation: "MaxTRESMinsPJ", measure: inResourceMinutes},
	{ofQOS: "MinTRESPJ", measure: inLeastResources},
	{ofQOS: "MaxJobsPU", ofAssociation: "MaxJobs", measure: inJobs, shared: true},
	{ofQOS: "MaxJobsPA", measure: inJobs, shared: true},
	{ofQOS: "MaxSubmitJobsPU", ofAssociation: "MaxSubmitJobs", measure: inSubmissions, shared: true},
	{ofQOS: "MaxSubmitJobsPA", measure: inSubmissions, shared: true},
	{ofQOS: "MaxTRESPU", measure: inResources, shared: true},
	{ofQOS: "MaxTRESPA", measure: inResources, shared: true},
	{ofQOS: "MaxTRESRunMinsPU", measure: inResourceMinutes, shared: true},
	{ofQOS: "MaxTRESRunMinsPA", measure: inResourceMinutes, shared: true},
	{ofQOS: "GrpJobs", ofAssociation: "GrpJobs", measure: inJobs, shared: true},
	{ofQOS: "GrpSubmitJobs", ofAssociation: "GrpSubmitJobs", measure: inSubmissions, shared: true},
	{ofQOS: "GrpTRES", ofAssociation: "GrpTRES", measure: inResources, shared: true},
	{ofQOS: "GrpTRESRunMins", ofAssociation: "GrpTRESRunMins", measure: inResourceMinutes, shared: true},
	{ofQOS: "GrpTRESMins", ofAssociation: "GrpTRESMins", measure: inResourceMinutes, shared: true, spent: true},
	{ofQOS: "GrpWall", ofAssociation: "GrpWall", measure: inMinutes, shared: true, spent: true},
}

// A tally turns holders' fields into the limits of one probe.
type tally struct {
	*accounting
	classes   []site.Class
	partition string
	// probes counts those of its owner's that are like it. They give way to pilots.
	probes float64
}

func (t tally) limits(holders []holder) (limits []bridge.Limit) {
	for _, kind := range kindsOfLimit {
		hidden := map[string]bool{}
		for _, h := range holders {
			field := kind.ofAssociation
			if h.isQOS {
				field = kind.ofQOS
			} else if h.isAncestor && !strings.HasPrefix(field, "Grp") || setForAccounts(holders, field) {
				continue
			}
			for entry := range strings.SplitSeq(h.fields[field], ",") {
				if resource, most, used, set := readEntry(entry); set && !hidden[resource] {
					hidden[resource] = h.isQOS
					limits = append(limits, t.limit(kind, h, field, resource, most, used))
				}
			}
		}
	}
	return limits
}

// setForAccounts reports whether a QOS sets an association's limit on jobs for each account, which hides it just as one for each user does.
func setForAccounts(holders []holder, field string) bool {
	return strings.HasSuffix(field, "Jobs") && slices.ContainsFunc(holders, func(h holder) bool {
		_, _, _, set := readEntry(h.fields[field+"PA"])
		return set
	})
}

// readEntry reads a limit such as 4, 4(1), node=4(1) or node=N(1).
func readEntry(entry string) (resource string, most, used float64, set bool) {
	if name, rest, found := strings.Cut(entry, "="); found {
		resource, entry = name, rest
	}
	limit, usage, _ := strings.Cut(strings.TrimSuffix(entry, ")"), "(")
	most, err := strconv.ParseFloat(limit, 64)
	used, _ = strconv.ParseFloat(usage, 64) // A limit for each job shows none.
	return resource, most, used, err == nil
}

func (t tally) limit(kind kindOfLimit, h holder, field, resource string, most, used float64) bridge.Limit {
	if h.limitFactor != 0 && !h.isQOS && kind.measure == inResources {
		most = math.Floor(most * h.limitFactor)
	}
	usageFactor, has := t.usageFactors[h.qos]
	if !has {
		usageFactor = 1
	}
	l := bridge.Limit{Name: h.describe(field, resource), Most: most, Used: used, Shared: kind.shared, Spent: kind.spent}
	l.Need = func(class int, nodes int32, limit time.Duration) float64 {
		each := t.amount(resource, t.classes[class])
		// Slurm counts in whole numbers, and drops the fraction of a bill.
		switch all := math.Floor(each*float64(nodes) + roundingError); {
		case kind.measure <= inSubmissions:
			return 1
		case kind.spent && !t.safe:
			return min(1, each) // Any of it that is left will do.
		case kind.measure == inMinutes:
			return limit.Minutes()
		case kind.measure == inResourcesOfANode:
			return each
		case kind.measure == inResourceMinutes:
			return all * math.Floor(limit.Minutes()*usageFactor)
		case kind.measure == inLeastResources:
			return -all
		default:
			return all
		}
	}
	switch {
	case kind.measure == inLeastResources:
		l.Most = -most
	case kind.measure == inResourceMinutes && !kind.shared:
		l.EndsJobs = !t.safe
	case kind.measure == inSubmissions:
		l.Used = max(0, used-t.probes)
	case field == "GrpTRESMins" && t.safe:
		for entry := range strings.SplitSeq(h.fields["GrpTRESRunMins"], ",") {
			if name, _, running, _ := readEntry(entry); name == resource {
				l.Used += running
			}
		}
	}
	return l
}

var longNames = strings.NewReplacer("MaxWallPJ", "MaxWall in minutes", "GrpWall", "GrpWall in minutes", "PJ", "PerJob", "PN", "PerNode", "PU", "PerUser", "PA", "PerAccount")

// describe names a limit as sacctmgr does.
func (h holder) describe(field, resource string) string {
	name := strings.TrimSpace(longNames.Replace(field)+" "+resource) + " of " + h.name
	if strings.HasSuffix(field, "PU") {
		return name + " for " + h.user
	} else if strings.HasSuffix(field, "PA") {
		return name + " for " + h.account
	}
	return name
}

// amount returns how much of a resource a whole node is. It is 1 for "", which is the job itself.
func (t tally) amount(resource string, class site.Class) float64 {
	switch resource {
	case "", "node":
		return 1
	case "cpu":
		return float64(class.CPUs)
	case "mem":
		return float64(class.Memory / mebibyte)
	case "gres/gpu", "gres/gpu:" + class.GPUType:
		return float64(class.GPUs)
	case "billing":
		return t.bill(class)
	}
	return 0
}

// bill reads weights such as CPU=1.5,Mem=0.25G,GRES/gpu=2.
func (t tally) bill(class site.Class) float64 {
	var dearest, sum float64
	for entry := range strings.SplitSeq(cmp.Or(strings.ToLower(t.weights[t.partition]), "cpu=1"), ",") {
		resource, text, _ := strings.Cut(entry, "=")
		number := strings.TrimRight(text, "kmgtp")
		weight, _ := strconv.ParseFloat(number, 64) // Slurm has checked it.
		if unit := text[len(number):]; unit != "" {
			weight *= 1024 / float64(int64(1)<<(10*strings.Index("kmgtp", unit)))
		}
		switch {
		case resource == "billing":
		case t.billsMost && (!t.addsGRES || !strings.HasPrefix(resource, "gres/")):
			dearest = max(dearest, weight*t.amount(resource, class))
		default:
			sum += weight * t.amount(resource, class)
		}
	}
	return dearest + sum
}
