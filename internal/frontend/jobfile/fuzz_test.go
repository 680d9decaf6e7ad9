package jobfile

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unicode/utf8"
)

// FuzzRead gives one text to the readers of workflows, pieces and scripts.
func FuzzRead(f *testing.F) {
	f.Add([]byte("name = 'w'\nlimit = '1h'\nbegin = 2027-03-01T18:30:00Z\n[[piece]]\ncluster = 'a'\nnodes = 2\ncommand = 'x'\nenv = {A = 'b'}\n"))
	f.Add([]byte("corvid:64,gpus=4,memory=1.5G,feature=nvme"))
	f.Add([]byte("\xff\xfe#\x00!\x00\r\x00\n\x00"))
	path := filepath.Join(f.TempDir(), "w.toml")
	f.Fuzz(func(t *testing.T, data []byte) {
		if text, err := ReadScript("s", bytes.NewReader(data)); err == nil && (!utf8.ValidString(text) || strings.ContainsRune(text, 0)) {
			t.Errorf("the script %q could not be sent", text)
		}
		if bytes.Contains(data, []byte("script")) {
			t.Skip("it may name a file")
		}
		if piece, err := ParsePiece(string(data)); err == nil && min(piece.Nodes, piece.Cpus, piece.Gpus) < 0 {
			t.Errorf("%v has a negative count", piece)
		}
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if spec, err := Load(path); err == nil && (len(spec.Pieces) == 0 || spec.Pieces[0].Nodes < 1 || spec.Limit < 0) {
			t.Errorf("%v is accepted", spec)
		} else if err != nil && !strings.HasPrefix(err.Error(), path+":") {
			t.Errorf("%q does not name the file", err)
		}
	})
}
