// Package jobenv says what a job's processes are told: their environment, in
// Tutti's words and in Slurm's, the names of their files, and their umask and limits.
package jobenv

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"os/user"
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

// There are Ports ports for jobs, from FirstPort. They lie below those that Linux hands
// to outgoing connections.
const (
	FirstPort = 20000
	Ports     = 12000
)

// OfOwner returns the variables that any process of an account has.
func OfOwner(owner *user.User) []string {
	return []string{"HOME=" + owner.HomeDir, "USER=" + owner.Username, "LOGNAME=" + owner.Username, "PATH=/usr/local/bin:/usr/bin:/bin"}
}

// OfScript lays the job's entries over the owner's defaults, and those of the run
// over both, so a job submitted from within another inherits nothing of its run.
func OfScript(order *wire.StartShare, owner *user.User) []string {
	task, setting := order.Task, order.Setting
	defaults := append(OfOwner(owner), "SLURM_JOB_PARTITION="+setting.GetCluster())
	own := []string{
		fmt.Sprint("TUTTI_JOB_ID=", order.Job),
		fmt.Sprint("TUTTI_ATTEMPT=", jobspec.RestartsOf(order)+1),
		fmt.Sprint("TUTTI_PIECE=", task.Piece),
		"TUTTI_CLUSTER=" + setting.GetCluster(),
		"TUTTI_NODES=" + ownNodes(order),
	}
	if !jobspec.StagesIn(order) {
		own = append(own,
			fmt.Sprintf("TUTTI_START=%.3f", time.Duration(setting.GetStart()).Seconds()),
			"TUTTI_LEADS="+strings.Join(setting.GetMeeting().GetLeads(), ","),
			"TUTTI_RENDEZVOUS="+rendezvous(order),
			fmt.Sprint("TUTTI_PORT=", Port(order, 0)))
	}
	own = append(own, ofNamedPieces(order)...)
	if task.Abroad {
		// A guest's TUTTI_JOB_ID must be its host's, where its commands would otherwise name another job.
		own = append(own, fmt.Sprint("TUTTI_HOME_JOB_ID=", cmp.Or(task.HomeJob, order.Job)))
	}
	if task.Restarts > 0 {
		own = append(own, fmt.Sprint("TUTTI_RESTARTS=", task.Restarts))
	}
	if task.Where != "" {
		own = append(own, "TUTTI_WHERE="+task.Where, fmt.Sprint("TUTTI_ALTERNATIVE=", task.Alternative))
	}
	if task.Script.Append {
		own = append(own, "SLURM_OPEN_MODE=a")
	}
	given := slices.DeleteFunc(slices.Clone(task.Script.Env), describesAnotherRun)
	if batch := setting.GetBatchEnv(); batch != nil {
		// The script is in a job of a real Slurm, which speaks for itself.
		return Merge(defaults, given, own, ofArray(task), batch)
	}
	env := slices.Concat(defaults, throughSrun(order), unbound(order), given, own, ofJob(order, owner), OfTimes(order), ofNodes(order, given), ofGroups(order, given),
		ofGPUs(0, int(setting.GetGpus()), given), ofArray(task), againstOtherSrun(given), ofLogins(order))
	return Merge(env, packNames(env))
}

// rendezvous returns the word that programs may show to a stranger. In a hetjob or an
// MPI world, the scheduler's word opens the other pieces' endpoints, so they get a digest of it.
func rendezvous(order *wire.StartShare) string {
	word := order.Setting.GetMeeting().GetRendezvous()
	if order.Task.Script.GetHetjob() || order.Task.World != nil {
		return fmt.Sprintf("%.16x", sha256.Sum256([]byte(word)))
	}
	return word
}

// Port returns the port at which a piece may listen. That of piece 0 is TUTTI_PORT.
// If none was found for it, as when it has no script, the pieces still agree on one.
func Port(order *wire.StartShare, piece int) int {
	if ports := order.Setting.GetMeeting().GetPorts(); piece < len(ports) && ports[piece] != 0 {
		return int(ports[piece])
	}
	digest := sha256.Sum256([]byte(rendezvous(order)))
	return FirstPort + int(binary.BigEndian.Uint32(digest[:])%Ports) + piece
}

// Merge joins lists of NAME=value entries, in which later ones win.
func Merge(lists ...[]string) []string {
	byName := map[string]string{}
	for _, entry := range slices.Concat(lists...) {
		name, _, _ := strings.Cut(entry, "=")
		byName[name] = entry
	}
	return slices.Sorted(maps.Values(byName))
}

// Value returns the last value that a list of entries gives to a name.
func Value(env []string, name string) string {
	for _, entry := range slices.Backward(env) {
		if rest, ok := strings.CutPrefix(entry, name+"="); ok {
			return rest
		}
	}
	return ""
}

// NodeNames expands a host list that a scheduler wrote.
func NodeNames(list string) []string {
	names, _ := hostlist.Expand(list) // Compress writes only what Expand reads.
	return names
}
