package term

import (
	"fmt"
	"strings"
	"testing"
)

func TestEscape(t *testing.T) {
	for text, want := range map[string]string{
		`plain "text" \n`: `plain "text" \n`,
		"größe 気候":        "größe 気候",
		"a\x1b[2Jb\r\n":   `a\x1b[2Jb\r\n`,
		"\u009b\u202e":    `\u009b\u202e`,
		"\x9b\x7f":        `\x9b\x7f`,
	} {
		if got := Escape(text); got != want {
			t.Errorf("Escape(%q) = %q, want %q", text, got, want)
		}
	}
}

func TestTable(t *testing.T) {
	table := NewTable(3, 0)
	table.Add("ID", "NAME", "NOTE")
	table.Add("1000", "größe", "")
	table.Add("", "a\n", "last")
	table.Add(strings.Repeat("x", 50), "", "long")
	var got strings.Builder
	if err := table.Print(&got); err != nil {
		t.Fatal(err)
	}
	if want := fmt.Sprintf("%-42sNAME   NOTE\n%-42sgröße\n%42sa\\n    last\n%-59slong\n", "ID", "1000", "", strings.Repeat("x", 50)); got.String() != want {
		t.Errorf("got\n%swant\n%s", &got, want)
	}
}
