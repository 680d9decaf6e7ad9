//go:build python

package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

// TUTTI_TEST_TOOLS is an environment in which the Python client is installed.
func TestThePythonClientDoesWhatTheManualSays(t *testing.T) {
	followPages(t, "python", filepath.Join(os.Getenv("TUTTI_TEST_TOOLS"), "bin"))
}
