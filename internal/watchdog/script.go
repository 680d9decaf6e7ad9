package watchdog

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tutti/internal/rows"
)

// TUTTI_PORT lies below the ports that Linux hands to outgoing connections.
const firstPort, ports = 20000, 12000

// clean undoes what editors add: a byte order mark, CRLF line ends, and blank
// space before the #! line.
func clean(text string) string {
	text = strings.ReplaceAll(strings.TrimPrefix(text, "\ufeff"), "\r\n", "\n")
	if trimmed := strings.TrimLeft(text, " \t\n"); strings.HasPrefix(trimmed, "#!") {
		return trimmed
	}
	return text
}

// interpreter reads the #! line as Linux does: a program, and at most one
// argument. Running that program directly works on a noexec /tmp.
func interpreter(text string) []string {
	line, _, _ := strings.Cut(text, "\n")
	line, ok := strings.CutPrefix(line, "#!")
	if line = strings.TrimSpace(line); !ok || line == "" {
		return []string{"/bin/sh"}
	}
	if gap := strings.IndexAny(line, " \t"); gap >= 0 {
		return []string{line[:gap], strings.TrimSpace(line[gap:])}
	}
	return []string{line}
}

// mark is the entry in a script's environment by which its processes can be found.
func mark(charge *rows.WatchdogCharge) string {
	return "TUTTI_RUN=" + filepath.Base(charge.Scratch)
}

// environment lays the job's entries over the owner's defaults, and Tutti's own
// over both, so a job submitted from within another inherits nothing of its run.
func environment(charge *rows.WatchdogCharge, owner *user.User, dir string) []string {
	order, setting := charge.Order, charge.Order.Setting
	rendezvous := setting.GetMeeting().GetRendezvous()
	digest := sha256.Sum256([]byte(rendezvous))
	defaults := []string{
		"HOME=" + owner.HomeDir, "USER=" + owner.Username, "LOGNAME=" + owner.Username,
		"PATH=/usr/local/bin:/usr/bin:/bin",
	}
	own := []string{
		"PWD=" + dir,
		fmt.Sprint("TUTTI_JOB_ID=", order.Job),
		fmt.Sprint("TUTTI_ATTEMPT=", order.Attempt),
		fmt.Sprint("TUTTI_PIECE=", order.Task.Piece),
		"TUTTI_CLUSTER=" + setting.GetCluster(),
		fmt.Sprintf("TUTTI_START=%.3f", time.Duration(setting.GetStart()).Seconds()),
		"TUTTI_NODES=" + setting.GetNodes(),
		"TUTTI_LEADS=" + strings.Join(setting.GetMeeting().GetLeads(), ","),
		"TUTTI_RENDEZVOUS=" + rendezvous,
		fmt.Sprint("TUTTI_PORT=", firstPort+binary.BigEndian.Uint32(digest[:])%ports),
		mark(charge),
	}
	byName := map[string]string{}
	for _, entry := range slices.Concat(defaults, order.Task.Script.Env, own) {
		name, _, _ := strings.Cut(entry, "=")
		byName[name] = entry
	}
	return slices.Sorted(maps.Values(byName))
}
