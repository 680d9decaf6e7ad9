package slurmcli

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tutti/internal/scheduling/bridge"
)

// accounting is how Slurm applies the limits in its database.
type accounting struct {
	// enforced is set if it does at all, and safe if it starts no job that would pass a budget.
	enforced, safe bool
	// billsMost is set if a node is billed for the dearest of what it has, and not the sum. With addsGRES its GPUs are billed on top.
	billsMost, addsGRES bool
	// partitionQOS and weights are by partition.
	partitionQOS, weights record
	// overriding has the QOSes that go before a partition's.
	overriding []string
	// leaves is nil if there is no database, and so is payerFields, which a scan reads of each job.
	leaves      map[string]bridge.Leave
	payerFields []string
	// usageFactors and limitFactors have those that count before a job starts, by QOS.
	usageFactors, limitFactors map[string]float64
}

func readAccounting(all record, partitions string) accounting {
	enforce := all["AccountingStorageEnforce"]
	a := accounting{
		enforced: strings.Contains(enforce, "limits"), safe: strings.Contains(enforce, "safe"),
		billsMost: strings.Contains(all["PriorityFlags"], "MAX_TRES"), addsGRES: strings.Contains(all["PriorityFlags"], "MAX_TRES_GRES"),
		partitionQOS: record{}, weights: record{},
	}
	if all["AccountingStorageType"] == "accounting_storage/slurmdbd" {
		a.leaves, a.payerFields = map[string]bridge.Leave{}, []string{"QOS", "Account"}
	}
	for line := range strings.Lines(partitions) {
		r := pairs(line)
		a.weights[r["PartitionName"]] = r.text("TRESBillingWeights")
		if qos := r.text("QoS"); qos != "" {
			a.partitionQOS[r["PartitionName"]] = qos
		}
	}
	return a
}

// readQOSFlags asks the database, since the controller does not show them.
func (c *Client) readQOSFlags(a *accounting) {
	if a.leaves == nil {
		return
	}
	a.usageFactors, a.limitFactors = map[string]float64{}, map[string]float64{}
	for name, qos := range readQOSes(c.listQOSes(qosFields...)) {
		has := func(flag string) bool { return strings.Contains(qos["Flags"], flag) }
		if factor, err := strconv.ParseFloat(qos["UsageFactor"], 64); err == nil && a.safe && has("UsageFactorSafe") {
			a.usageFactors[name] = factor
		}
		if factor, _ := strconv.ParseFloat(qos["LimitFactor"], 64); factor > 0 { // Most have none.
			a.limitFactors[name] = factor
		}
		a.leaves[name] = bridge.Leave{MaxLimit: has("PartitionTimeLimit"), MinNodes: has("PartitionMinNodes"), MaxNodes: has("PartitionMaxNodes")}
		if has("OverPartQOS") {
			a.overriding = append(a.overriding, name)
		}
	}
}

// addLimits gives each probe, and each job that may start before a part, the limits of its account, QOS and partition.
func (c *Client) addLimits(s *bridge.Scan, config *config, jobs []record) error {
	isProbe := func(j bridge.Job) bool { return strings.HasPrefix(j.Label, "rank-") && j.State < bridge.Running }
	if !config.enforced || !slices.ContainsFunc(s.Jobs, isProbe) {
		return nil
	}
	output, err := c.ask("scontrol", "--oneliner", "show", "assoc_mgr", "flags=assoc,qos")
	records := make(map[uint64]record, len(jobs))
	for _, r := range jobs {
		records[uint64(r.number("JobID"))] = r
	}
	payers, probes := map[int]payer{}, map[payer]float64{}
	for i, j := range s.Jobs {
		if r := records[j.ID]; isProbe(j) || j.State < bridge.Running && j.Nodes != nil {
			partition, _, _ := strings.Cut(r["Partition"], ",")
			if payers[i] = (payer{association{r["Account"], c.nameOf(r[ownerField]), partition}, r["QOS"]}); isProbe(j) {
				probes[payers[i]]++
			}
		}
	}
	ledger, limits := readLedger(output), map[payer][]bridge.Limit{}
	for i, p := range payers {
		if _, known := limits[p]; !known {
			limits[p] = tally{&config.accounting, s.Classes, p.partition, probes[p]}.limits(ledger.holdersFor(p, &config.accounting))
		}
		s.Jobs[i].Limits = limits[p]
	}
	return err
}

// A payer is all that a job's limits follow from.
type payer struct {
	association
	qos string
}

// A ledger has the controller's lines, which are read only when they are needed.
type ledger struct {
	associations map[association]string
	qos          record
}

// An association with no user is an account's.
type association struct{ account, user, partition string }

// withoutNumber reads a word such as ann(1000).
func withoutNumber(word string) string {
	name, _, _ := strings.Cut(word, "(")
	return name
}

func readLedger(output string) ledger {
	l := ledger{map[association]string{}, record{}}
	for line := range strings.Lines(output) {
		head, _, _ := strings.Cut(line, " Priority=")
		if name, found := strings.CutPrefix(line, "QOS="); found {
			l.qos[withoutNumber(name)] = line
		} else if r := pairs(head); r["Account"] != "" {
			l.associations[association{r["Account"], withoutNumber(r["UserName"]), r["Partition"]}] = line
		}
	}
	return l
}

// A holder is an association or a QOS, with its limits and what is used of them.
type holder struct {
	name   string
	fields record
	// isQOS holders go first, and a limit of theirs hides any later one of its kind. Ancestors have only those for groups.
	isQOS, isAncestor bool
	// user and account are the job's.
	user, account string
	// qos is the job's too, and limitFactor is what its QOSes multiply an association's resources by, or zero.
	qos         string
	limitFactor float64
}

// holdersFor returns a job's, in Slurm's order.
func (l ledger) holdersFor(p payer, a *accounting) (holders []holder) {
	user, account := p.user, p.account
	line, name := l.associations[p.association], fmt.Sprintf("%s in the account %s and partition %s", user, account, p.partition)
	if line == "" {
		line, name = l.associations[association{account, user, ""}], fmt.Sprintf("%s in the account %s", user, account)
	}
	own := pairs(line)
	uid := strings.Trim(strings.TrimPrefix(own["UserName"], user), "()")
	order := slices.Compact([]string{a.partitionQOS[p.partition], p.qos})
	if slices.Contains(a.overriding, p.qos) {
		slices.Reverse(order)
	}
	for _, qos := range order {
		common, accounts, _ := strings.Cut(l.qos[qos], " Account Limits=")
		accounts, users, _ := strings.Cut(accounts, " User Limits=")
		fields := pairs(strings.Join([]string{common, blockOf(accounts, account), blockOf(users, uid), blockOf(users, own["UserName"])}, " "))
		holders = append(holders, holder{name: "the QOS " + qos, fields: fields, isQOS: true, user: user, account: account})
	}
	holders = append(holders, holder{name: name, fields: own})
	for depth := 0; account != "" && depth < len(l.associations); depth++ {
		fields := pairs(l.associations[association{account: account}])
		holders, account = append(holders, holder{name: "the account " + account, fields: fields, isAncestor: true}), withoutNumber(fields["ParentAccount"])
	}
	for i := range holders {
		holders[i].qos, holders[i].limitFactor = p.qos, cmp.Or(a.limitFactors[order[0]], a.limitFactors[order[len(order)-1]])
	}
	return holders
}

// blockOf returns what is between the braces that follow a name, in a QOS's list of accounts or users.
func blockOf(list, name string) string {
	_, block, _ := strings.Cut(list, " "+name+"={")
	block, _, _ = strings.Cut(block, "}")
	return block
}
