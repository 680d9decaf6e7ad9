package audit

import (
	"os"
	"path/filepath"
	"testing"

	"tutti/internal/lab/record"
)

// FuzzCheck checks that any record which is read gets a report.
func FuzzCheck(f *testing.F) {
	f.Add(`{"type":"site","name":"s","clusters":[{"name":"a","nodes":2,"names":"a[1-2]"}]}
{"type":"submit","id":"w","due":0,"replied":1,"answer":"promised","start":2,"limit":9,"pieces":[{"cluster":"a","nodes":1},{"cluster":"a","nodes":1}]}
{"type":"promise","id":"w","attempt":1,"at":1,"start":2}
{"type":"hold","id":"w","attempt":1,"cluster":"a","count":2,"from":2,"until":11,"placed":1,"released":2}
{"type":"run","id":"w","attempt":1,"cluster":"a","nodes":"a1","start":2,"end":null,"outcome":"running"}
{"type":"cancel","id":"w","due":3,"replied":4,"answer":"ok"}
{"type":"final","id":"w","state":"running"}
{"type":"stop","at":5}`)
	path := filepath.Join(f.TempDir(), "record.jsonl")
	f.Fuzz(func(t *testing.T, text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if r, err := record.Load(path); err == nil && Check(r) == nil {
			t.Error("there is no report")
		}
	})
}
