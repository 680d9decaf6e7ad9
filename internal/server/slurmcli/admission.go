package slurmcli

import (
	"fmt"
	"slices"
	"strings"

	"tutti/internal/scheduling/bridge"
)

// admission is whom the partition takes.
type admission struct {
	// selective is set if it takes only some accounts or QOSes.
	selective bool
	// allowed and denied are its lists of accounts, if Slurm enforces them by its database.
	allowed, denied []string
	// deniesBelow is set if an account is denied with its ancestor.
	deniesBelow bool
}

func readAdmission(all, partition record) (a admission) {
	list := func(name string) []string {
		if partition.text(name) == "" || partition[name] == "ALL" {
			return nil
		}
		return strings.Split(strings.ToLower(partition[name]), ",")
	}
	a.selective = len(slices.Concat(list("AllowAccounts"), list("DenyAccounts"), list("AllowQos"), list("DenyQos"))) > 0
	if strings.Contains(all["AccountingStorageEnforce"], "associations") {
		a.allowed, a.denied, a.deniesBelow = list("AllowAccounts"), list("DenyAccounts"), all.number("SLURM_VERSION") >= 24
	}
	return a
}

// closedReasons has parts of the reasons that Slurm's versions give a job whose partition does not take it.
var closedReasons = []string{"use this partition", "AccountNotAllowed", "QOSNotAllowed"}

// checkAdmission returns a refusal if the partition is closed to a job's account or QOS. Slurm takes such a job, and keeps that
// reason on show only if it is held. Newer versions show none for an account. A trial that is left behind has a label that nobody wants.
func (c *Client) checkAdmission(config *config, label string, job Command) error {
	if !config.selective {
		return nil
	}
	job.Args = slices.Concat(job.Args, []string{"--hold", "--job-name=" + c.prefix + label + "-trial"})
	id, err := c.submit(job)
	if err != nil {
		return nil //nolint:nilerr // The job itself will be told the same.
	}
	trials, err := c.list("squeue", []string{"Reason", "Account"}, "--all", fmt.Sprint("--jobs=", id))
	_ = c.tell("scancel", "--name="+c.prefix+label+"-trial", fmt.Sprint(id)) // The next scan would find it.
	if len(trials) == 0 {
		return err
	}
	reason, account := trials[0]["Reason"], trials[0].text("Account")
	if slices.ContainsFunc(closedReasons, func(words string) bool { return strings.Contains(reason, words) }) {
		return bridge.Refusal("Slurm says: " + reason)
	} else if c.bars(config.admission, account) {
		return bridge.Refusal(fmt.Sprintf("Slurm's partition %s is closed to the account %s", config.partition, account))
	}
	return nil
}

// bars reports whether a partition's lists are known to keep an account out. They may name one of its ancestors.
func (c *Client) bars(a admission, account string) bool {
	if a.allowed == nil && a.denied == nil || slices.Contains(a.allowed, account) {
		return false
	}
	tree, err := c.run(sacctmgr(databasePatience, "associations", "Account", "ParentName"))
	parents := map[string]string{}
	for line := range strings.Lines(tree) {
		if child, parent, _ := strings.Cut(strings.TrimSpace(line), "|"); parent != "" {
			parents[child] = parent
		}
	}
	var lineage []string
	for name := account; name != "" && !slices.Contains(lineage, name); name = parents[name] {
		lineage = append(lineage, name)
	}
	names := func(list []string) bool {
		return slices.ContainsFunc(lineage, func(name string) bool { return slices.Contains(list, name) })
	}
	if a.allowed != nil {
		return err == nil && !names(a.allowed)
	}
	return slices.Contains(a.denied, account) || a.deniesBelow && names(a.denied)
}
