package demo

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tutti/api/tuttiv1"
)

// gridFile is the oceans' input, below the folder of submission.
const gridFile, gridSize = "grid/depths.bin", 16 << 20

// makeGrid writes it, and returns its hash.
func makeGrid(dir string) (hash string, _ error) {
	grid, path := make([]byte, gridSize), filepath.Join(dir, gridFile)
	_, _ = rand.Read(grid) // It never fails.
	return fmt.Sprintf("%x", sha256.Sum256(grid)), errors.Join(os.Mkdir(filepath.Dir(path), 0o755), os.WriteFile(path, grid, 0o644))
}

// resultsOf names the folder that a host's piece sends home.
func resultsOf(host *facility) string { return "results-" + host.name + "/" }

// stage has a script run in a new folder of its own, read the grid, and leave a result.
func stage(script *tuttiv1.Script, host *facility) {
	script.Dir, script.StageIn, script.StageOut = filepath.Join(script.Dir, "at-"+host.name), []string{filepath.Dir(gridFile) + "/"}, []string{resultsOf(host)}
	script.Text = fmt.Sprintf("mkdir -p %s && sha256sum %s > %[1]sgrid.sha256 && %[3]s", resultsOf(host), gridFile, script.Text)
}

// showResults fails unless a host's result is home, and shows that its piece had the grid.
func (s *story) showResults(host *facility, hash string) error {
	result, err := os.ReadFile(filepath.Join(filepath.Dir(s.file), resultsOf(host), "grid.sha256"))
	if err != nil {
		return err
	} else if !bytes.HasPrefix(result, []byte(hash)) {
		return fmt.Errorf("the piece at %s read another grid than was sent", host.name)
	}
	fmt.Fprintf(s.out, "The folder grid/ went to %s, and %s came back. It has the hash of the grid that was read there, which is the right one: %.16s\n", host.name, resultsOf(host), hash)
	return nil
}
