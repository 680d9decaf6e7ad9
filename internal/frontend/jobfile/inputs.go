package jobfile

import (
	"fmt"
	"os"
	"path/filepath"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/tomlfile"
)

// readInputs reads the files that travel with a piece, byte for byte.
func readInputs(t tomlfile.Table, base string) (inputs []*tuttiv1.Script_File) {
	left := int64(jobspec.MaxInputBytes)
	for _, path := range t.Words("inputs") {
		if !filepath.IsAbs(path) {
			path = base + "/" + path
		}
		input, err := loadInput(path, left)
		if err != nil {
			t.Fail("inputs", "%v", err)
			return nil
		}
		inputs, left = append(inputs, input), left-int64(len(input.Data))
	}
	return inputs
}

func loadInput(path string, room int64) (*tuttiv1.Script_File, error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("%s is not a file: name a folder in stage_in", path)
	case info.Size() > room:
		return nil, fmt.Errorf("%s takes the piece's inputs over their limit of %d bytes: name large files in stage_in", path, jobspec.MaxInputBytes)
	}
	data, err := os.ReadFile(path)
	return &tuttiv1.Script_File{Name: filepath.Base(path), Data: data, Executable: info.Mode()&0o100 != 0}, err
}
