// Package suggest finds the word that a user probably meant.
package suggest

import (
	"fmt"
	"strings"

	"github.com/agnivade/levenshtein"
)

// Near returns the known word that is closest to word, or "" if none is close
// enough to be a likely slip. The first of equally close words wins.
func Near(word string, known []string) string {
	word = strings.ToLower(word)
	best, least := "", min(len(word)/2, 3)+1
	for _, candidate := range known {
		if max(len(word)-len(candidate), len(candidate)-len(word)) >= least {
			continue
		}
		if d := levenshtein.ComputeDistance(word, strings.ToLower(candidate)); d < least {
			best, least = candidate, d
		}
	}
	return best
}

// Hint returns the end of a message about an unknown word: the near match if
// there is one, and otherwise the choices if they are few.
func Hint(word string, known []string) string {
	const few = 16
	if near := Near(word, known); near != "" {
		return fmt.Sprintf("; did you mean %q?", near)
	}
	if len(known) == 0 || len(known) > few {
		return ""
	}
	return "; the choices are " + strings.Join(known, ", ")
}
