package daemon

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// keptNote returns what an agent has remembered through its restart, and what replaces that without blocking, for one
// caller at a time. Others know it too, so it is not synced, and a file that is of another cluster counts as none.
func (d *daemon) keptNote(ctx context.Context, name string) (kept string, keep func(text string)) {
	path, owner := filepath.Join(string(d.home), name), fmt.Sprintln(d.credential.Revoked.Fingerprint(), d.Addr.Group)
	latest := make(chan string, 1)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case text := <-latest:
				_ = os.WriteFile(path, []byte(owner+text), 0o600)
			}
		}
	}()
	text, _ := os.ReadFile(path)
	if rest, ok := strings.CutPrefix(string(text), owner); ok {
		kept = rest
	}
	return kept, func(text string) {
		select {
		case <-latest:
		default:
		}
		latest <- text
	}
}

// keepProgress has an agent remember its scheduler's.
func (d *daemon) keepProgress(ctx context.Context, a *agent.Agent) {
	numbers, keep := d.keptNote(ctx, "progress")
	kept := &wire.Progress{}
	_, _ = fmt.Sscan(numbers, &kept.Own, &kept.Parents, &kept.Ordered) // A damaged note counts as none.
	a.KeepProgress(kept, func(p *wire.Progress) { keep(fmt.Sprintln(p.Own, p.Parents, p.Ordered)) })
}

// keptAddresses lets an agent that restarts in an outage of its schedulers find its arbiters, and be found.
func (d *daemon) keptAddresses(ctx context.Context) (kept map[int]string, keep func(map[int]string)) {
	text, keepText := d.keptNote(ctx, "addresses")
	_ = json.Unmarshal([]byte(text), &kept) // A damaged note counts as none.
	return kept, func(addresses map[int]string) {
		encoded, _ := json.Marshal(addresses) // Such a map always can be.
		keepText(string(encoded))
	}
}
