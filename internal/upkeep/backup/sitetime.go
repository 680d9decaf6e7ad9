package backup

import (
	"context"
	"fmt"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/upkeep/admin"
)

// fetchSiteAhead returns how far site time is surely ahead of this machine's clock, or behind it.
func fetchSiteAhead(ctx context.Context, caller admin.Caller, from core.Addr) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	asked := time.Now()
	answer, err := caller.Do(ctx, from, endpoint.SiteTimePath, nil)
	if err != nil {
		return 0, err
	}
	defer answer.Close()
	var nanoseconds int64
	_, err = fmt.Fscanln(answer, &nanoseconds)
	there := time.Unix(0, nanoseconds)
	return min(max(0, time.Until(there)), there.Sub(asked)), err
}

// taken is Begun in site time.
func (m *manifest) taken() core.Time { return core.Time(m.Begun.Add(m.SiteAhead).UnixNano()) }
