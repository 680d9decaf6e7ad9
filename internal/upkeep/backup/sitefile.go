package backup

import (
	"context"
	"io"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/site"
	"tutti/internal/text/textfile"
	"tutti/internal/upkeep/admin"
)

// fetchSiteFile returns the one in force. The caller's copy may have missed an edit.
func fetchSiteFile(ctx context.Context, caller admin.Caller, from core.Addr) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	answer, err := caller.Do(ctx, from, endpoint.SiteFilePath, nil)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	text, err := io.ReadAll(answer)
	if err != nil {
		return nil, err
	}
	return textfile.Clean(text)
}

// suits reports whether a site file has the nodes of s. One that has not is from before a change that is under way.
func suits(text []byte, s *site.Site) bool {
	other, err := site.Parse("", text)
	if err != nil || other.Follow(s.Roster()) != nil {
		return false
	}
	return slices.EqualFunc(other.Clusters, s.Clusters, func(a, b *site.Cluster) bool { return a.Layout() == b.Layout() })
}
