package suggest

import (
	"strings"
	"testing"
)

func TestHint(t *testing.T) {
	known := []string{"basalt", "corvid", "tern"}
	const choices = "; the choices are basalt, corvid, tern"
	for word, want := range map[string]string{
		"baslat":                   `; did you mean "basalt"?`,
		"CORVID":                   `; did you mean "corvid"?`,
		"turn":                     `; did you mean "tern"?`,
		"x":                        choices,
		"":                         choices,
		strings.Repeat("a", 1<<20): choices,
	} {
		if got := Hint(word, known); got != want {
			t.Errorf("Hint(%.10q) = %q, want %q", word, got, want)
		}
	}
	if got := Hint("x", nil); got != "" {
		t.Errorf("with nothing known, the hint is %q", got)
	}
}
