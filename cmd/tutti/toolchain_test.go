//go:build toolchain

package main

import (
	"go/version"
	"runtime"
	"testing"
)

// It is run with GOTOOLCHAIN=auto, as the README's commands are.
func TestTheBuildHasNoKnownFlawInItsStandardLibrary(t *testing.T) {
	firstSound := map[string]string{"go1.26": "go1.26.10", "go1.27": "go1.27.3"}
	if used := runtime.Version(); version.Compare(used, firstSound[version.Lang(used)]) < 0 {
		t.Errorf("it is built with %s, whose TLS or HTTP/2 has flaws that a caller can reach", used)
	}
}
