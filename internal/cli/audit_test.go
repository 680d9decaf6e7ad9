package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tutti/internal/lab/record"
)

func TestAuditVerb(t *testing.T) {
	const submitted = `{"type":"submit","id":"j","due":0,"replied":1,"answer":"queued"}` + "\r\n\r\n" + `{"type":"stop","at":9}` + "\n"
	for _, test := range []struct {
		text, flags string
		code        int
		want        string
	}{
		{submitted + `{"type":"final","id":"j","state":"pending"}`, "", 0, "not checked: fair-share"},
		{submitted + `{"type":"final","id":"j","state":"missing"}`, "", exitFailure, `promise 3 is broken: "j" was acknowledged`},
		{submitted + `{"type":"final","id":"j","state":"missing"}`, "--json", exitFailure, `"violations":1`},
		{submitted + `{"type":"final","id":"\u001b[2J","state":"pending"}`, "", exitFailure, `"\x1b[2J" exists`},
		{submitted + `{"type":"final"`, "", exitBadInput, "4"},
		{"", "", exitBadInput, "nothing to audit"},
	} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, record.File), []byte(test.text), 0o600); err != nil {
			t.Fatal(err)
		}
		var out strings.Builder
		code := Main(append([]string{"audit", dir}, strings.Fields(test.flags)...), nil, &out, &out)
		if code != test.code || !strings.Contains(strings.ReplaceAll(out.String(), dir, ""), test.want) {
			t.Errorf("%s: want exit code %d and %q, got %d:\n%s", test.text, test.code, test.want, code, out.String())
		}
	}
}
