package jobfile

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"
	"unicode/utf8"

	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/textfile"
)

// LoadScript is [ReadScript] for a file.
func LoadScript(path string) (string, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	return ReadScript(path, f)
}

// ReadScript returns a script's text. Name is for messages.
func ReadScript(name string, r io.Reader) (string, error) {
	text, err := textfile.Read(name, r, jobspec.MaxScript)
	if err == nil {
		text, err = textfile.Clean(text)
	}
	switch {
	case err != nil:
		return "", err
	case bytes.IndexByte(text, 0) >= 0:
		return "", fmt.Errorf("%s is not a text file; to run a program, name it in a script or a command", name)
	case !utf8.Valid(text):
		line := 1 + slices.IndexFunc(bytes.Split(text, []byte("\n")), func(line []byte) bool { return !utf8.Valid(line) })
		return "", fmt.Errorf("%s is not UTF-8, on line %d; save it in that encoding", name, line)
	case isWorkflow(text):
		return "", fmt.Errorf("%s describes a workflow, and no shell can run it; give it to `tutti submit` as a file whose name ends in .toml", name)
	}
	return string(text), nil
}
