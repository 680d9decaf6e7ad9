package swf

import (
	"path/filepath"
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/lab/trace"
	"tutti/internal/text/jsonl"
)

// FuzzLoad checks that any log that converts gives a trace that can be read.
func FuzzLoad(f *testing.F) {
	f.Add(sample)
	f.Add("; MaxProcs: 8\r1 0 0 5 3 -1 -1 3 6 -1 1 7 1 -1 -1 -1 -1 -1\r")
	f.Fuzz(func(t *testing.T, text string) {
		converted, _, err := load(t, text, Options{Couple: 0.5})
		if err != nil {
			return
		}
		path := filepath.Join(t.TempDir(), "trace.jsonl")
		if err := jsonl.Create(path, converted.Write); err != nil {
			t.Fatal(err)
		}
		if _, err := trace.Load(path, site.Harrowgate()); err != nil {
			t.Error(err)
		}
	})
}
