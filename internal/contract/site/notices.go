package site

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"time"

	"tutti/internal/text/tomlfile"
)

// Notices says how those that jobs ask for are delivered. Each scheduler's leader runs the program.
type Notices struct {
	Program
	// Recipients has patterns for those whom a job may name besides its owner.
	Recipients []string
}

func readNotices(t tomlfile.Table) Notices {
	t.Allow("program", "limit", "recipients")
	n := Notices{Program{readPath(t, "program"), readSpan(t, "limit", time.Minute, time.Second, time.Hour)}, t.Words("recipients")}
	for _, pattern := range n.Recipients {
		if _, err := path.Match(pattern, ""); err != nil {
			t.Fail("recipients", "%q is not a pattern such as \"*@example.org\"", pattern)
		}
	}
	return n
}

// Address returns whom a notice goes to, if its job has asked for some. The owner takes the place of any that are refused.
func (n Notices) Address(owner, asked string) (to string, refused []string) {
	var all []string
	for name := range strings.SplitSeq(asked, ",") {
		allows := func(pattern string) bool {
			matches, _ := path.Match(strings.ToLower(pattern), strings.ToLower(name)) // It has been checked.
			return matches && strings.Count(name, "@") < 2
		}
		if name != "" && name != owner && !slices.ContainsFunc(n.Recipients, allows) {
			name, refused = owner, append(refused, name)
		}
		if name != "" && !slices.Contains(all, name) {
			all = append(all, name)
		}
	}
	return cmp.Or(strings.Join(all, ","), owner), refused
}
