package cli

import (
	"fmt"
	"strings"

	"tutti/internal/frontend/sooner"
	"tutti/internal/text/term"
)

type suggestionJSON struct {
	Change  string  `json:"change"`
	Limit   float64 `json:"limit,omitempty"`
	Piece   *int    `json:"piece,omitempty"`
	Nodes   int32   `json:"nodes,omitempty"`
	Cluster string  `json:"cluster,omitempty"`
	Start   float64 `json:"start"`
	Likely  float64 `json:"likely"`
}

func suggestionAsJSON(s sooner.Suggestion) suggestionJSON {
	return suggestionJSON{s.Change, s.Limit, s.Piece, s.Nodes, s.Cluster, s.Plan.Start, sooner.Likely(s.Plan)}
}

func describeSuggestions(suggestions []sooner.Suggestion) string {
	if len(suggestions) == 0 {
		return "No small change of limit, size or cluster was found that would start it much sooner."
	}
	lines := []string{"It would start much sooner with any one of these:"}
	for _, s := range suggestions {
		start := sooner.Likely(s.Plan)
		lines = append(lines, fmt.Sprintf("  %s: %s (%s)", term.Escape(s.Change), showStart(startEstimate, start), showFromNow(start)))
	}
	return strings.Join(lines, "\n")
}
