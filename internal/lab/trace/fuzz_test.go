package trace

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/text/jsonl"
)

// FuzzLoad checks that a trace which is read can be written and read again.
func FuzzLoad(f *testing.F) {
	const stop = `{"at":90,"stop":true}`
	f.Add(`{"at":-1,"id":"j","user":"u","limit":9,"runtime":5,"pieces":[{"cluster":"tern","nodes":8,"memory":"1G"}]}` + "\r" + `{"at":1,"cancel":"j"}` + "\r" + stop)
	f.Add(`{"at":1,"fault":"skew","target":"parent","who":"leader","for":10,"by":3}` + "\n" + `{"at":2,"node_down":"tern[001-003]","for":1}` + "\n" + stop)
	s, path := site.Harrowgate(), filepath.Join(f.TempDir(), "trace.jsonl")
	f.Fuzz(func(t *testing.T, text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		read, err := Load(path, s)
		if err != nil {
			if !strings.HasPrefix(err.Error(), path+":") {
				t.Errorf("%q does not name the file", err)
			}
			return
		}
		if err := jsonl.Create(path, read.Write); err != nil {
			t.Fatal(err)
		}
		if again, err := Load(path, s); err != nil || len(again.Lines) != len(read.Lines) {
			t.Errorf("once written, it gives %v, %v", again, err)
		}
	})
}
