package site

import (
	"testing"

	"tutti/internal/contract/knownbug"
)

func TestAnOldSiteOpensThoughItsNodesAreNamedLikeSlices(t *testing.T) {
	_, err := Parse("site.toml", []byte("name = 'old'\n[[cluster]]\nname = 'a'\n[[cluster.nodes]]\nnames = 'n-slice[1-2]'\ncpus = 4\nmemory = '8G'\n"))
	knownbug.Expect(t, "A node that is named like a slice", err)
}
