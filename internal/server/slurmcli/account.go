package slurmcli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/scheduling/pilot"
)

// A bridge with only a user's rights runs every command through a [Login], as one account. Every job is that account's, so
// it serves one of Tutti's users, whose name may be another.

// plainConfigLife takes the place of configLife, since a centre does not want its users to ask often.
const plainConfigLife = 10 * time.Minute

// A Login runs Slurm's commands on a login node. Its methods fail while that is out of reach.
type Login interface {
	Account() (*Account, error)
	Run(Command) (Result, error)
	// Receipts returns those that pilots have left in files, by the names that they would have as jobs.
	Receipts() (map[string]string, error)
	RemoveReceipt(name string) error
}

// An Account is a plain one, as its login node knows it.
type Account struct {
	Name string
	UID  int
	// Commands, Program and AddressFile are the paths that a pilot needs.
	Commands, Program, AddressFile string
	// Partitions is the list that its profile gives sbatch, or "".
	Partitions string
}

// UseLogin has a new client work through a login node, for one of Tutti's users.
func (c *Client) UseLogin(login Login, owner string) { c.login, c.owner = login, owner }

// plainAccount returns the account on the login node, which serves only its owner.
func (c *Client) plainAccount(user string) (*Account, error) {
	if user != c.owner {
		return nil, bridge.Refusal(fmt.Sprintf("the bridge has only the plain account of %s there, and no right to submit a job as %s: "+
			`that takes rights = "operator" or "root"`, c.owner, user))
	}
	account, err := c.login.Account()
	if err == nil {
		c.owners.note(c.owner, fmt.Sprint(account.UID))
	}
	return account, err
}

// scanOwnJobs is scan for a plain account, in which every job is its owner's.
func (c *Client) scanOwnJobs(known map[bridge.JobID]string, named []string) (*bridge.Scan, error) {
	account, err := c.plainAccount(c.owner)
	if err != nil {
		return nil, err
	}
	config, err := c.readConfig()
	if err != nil {
		return nil, err
	}
	said := &sayings{}
	if said.jobs, err = c.listJobs(config, known, fmt.Sprint("--user=", account.UID)); err != nil {
		return nil, err
	}
	if last := c.lastSaid; last != nil && last.config == config && slices.Equal(last.named, named) && c.onlyWaits(said.jobs, c.byNumbers(known, said.jobs)) {
		said.nodes, said.partial = last.nodes, last.partial
	} else if said.nodes, said.partial, err = c.listNodes(config, config.covered(named)); err != nil {
		return nil, err
	}
	c.lastSaid = &sayings{config: config, named: named, partial: said.partial}
	for _, r := range said.nodes {
		c.lastSaid.nodes = append(c.lastSaid.nodes, maps.Clone(r))
	}
	s := c.readScan(config, said, known, named)
	// A pilot writes its receipt before its job ends, so they are read last.
	receipts, err := c.login.Receipts()
	for _, name := range slices.Sorted(maps.Keys(receipts)) {
		if receipt := (record{"Comment": receipts[name]}).receipt(c.labelOf(name)); receipt != nil {
			s.Jobs = append(s.Jobs, bridge.Job{ID: receipt.Job, Label: c.labelOf(name), User: c.owner, Name: name, Count: 1, Receipt: receipt})
		}
	}
	return s, err
}

// onlyWaits reports whether the bridge has jobs, and all are in the queue. Nothing then rests on the states of nodes.
func (c *Client) onlyWaits(jobs []record, known map[bridge.JobID]string) bool {
	waiting := map[bridge.JobID]bool{}
	for _, r := range jobs {
		switch own := cmp.Or(known[r.jobID()], c.labelOf(r["Name"])) != ""; {
		case own && isPending(r.state()):
			waiting[r.jobID()] = true
		case own && !isOver(r.state()):
			return false
		}
	}
	for id := range known {
		if !waiting[id] {
			return false
		}
	}
	return len(waiting) > 0
}

// ForLoginNode returns the client that runs a bridge's commands there, with the account's own environment filling in the settings.
func ForLoginNode(settings site.Slurm, prefix string) (*Client, error) {
	settings.Conf = cmp.Or(settings.Conf, os.Getenv("SLURM_CONF"))
	if settings.Commands == "" {
		if settings.Commands = findCommands(); settings.Commands == "" {
			return nil, errors.New("Slurm's commands are not on the account's PATH: give their folder as commands in the site file") //nolint:staticcheck // It is a name.
		}
	}
	c := &Client{Slurm: settings, prefix: prefix, profile: profileVariables()}
	return c, asError(c.lacksFiles("scontrol", "squeue", "sinfo", "sbatch", "scancel", "srun"))
}

// findCommands passes over a folder of Tutti's own links, which have those names too.
func findCommands() string {
	for _, dir := range filepath.SplitList(os.Getenv("PATH")) {
		if target, err := filepath.EvalSymlinks(filepath.Join(dir, "sbatch")); err == nil && filepath.IsAbs(dir) && !strings.HasPrefix(filepath.Base(target), "tutti") {
			return dir
		}
	}
	return ""
}

// CancelQueued cancels the bridge's pilots that have yet to start, and marks them so that this is not taken for their owner's doing.
// One that has started leaves its gate by itself, or lives on its lease.
func (c *Client) CancelQueued() error {
	own := fmt.Sprint("--user=", os.Geteuid())
	records, err := c.list("squeue", []string{"JobID", "State", ownerField, "Name", "Comment", "SubmitTime", "StartTime", folderField}, "--all", "--states=PD", own)
	c.markNamesakes(records, nil)
	for _, r := range records {
		if c.labelOfJob(r) != "" {
			err = errors.Join(err, c.tell("scontrol", "update", "JobId="+r["JobID"], "Comment="+pilot.LostMark), c.tell("scancel", own, "--name="+r["Name"], r["JobID"]))
		}
	}
	return err
}
