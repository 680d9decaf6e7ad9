//go:build workflowtools

package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

// These pages need PyTorch, curl and jq.
func TestToolsDoWhatTheManualSays(t *testing.T) {
	followPages(t, "workflowtools", filepath.Join(os.Getenv("TUTTI_TEST_TOOLS"), "bin"))
}
