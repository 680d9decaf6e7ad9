package daemon

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// keepProgress has an agent remember its scheduler's through restarts. Other agents have it too, so it is not synced,
// and a file that is damaged or of another cluster counts as none.
func (d *daemon) keepProgress(ctx context.Context, a *agent.Agent) {
	path, owner := filepath.Join(string(d.home), "progress"), fmt.Sprintln(d.credential.Revoked.Fingerprint(), d.Addr.Group)
	kept, latest := &wire.Progress{}, make(chan *wire.Progress, 1)
	text, _ := os.ReadFile(path)
	if numbers, ok := strings.CutPrefix(string(text), owner); ok {
		_, _ = fmt.Sscan(numbers, &kept.Own, &kept.Parents, &kept.Ordered)
	}
	a.KeepProgress(kept, func(p *wire.Progress) {
		select {
		case <-latest:
		default:
		}
		latest <- p
	})
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case p := <-latest:
				_ = os.WriteFile(path, fmt.Appendln([]byte(owner), p.Own, p.Parents, p.Ordered), 0o600)
			}
		}
	}()
}
