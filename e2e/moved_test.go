package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestAnOldCredentialFindsAParentThatIsRestoredAtNewAddresses(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	old := writeFile(t, "old.pem", string(must(os.ReadFile(s.Folder.Credential()))(t)))
	sh.run(0, "backup", "old.zip")
	var addresses []string
	var taken []net.Listener
	for range 3 {
		taken = append(taken, must(net.Listen("tcp", "127.0.0.1:0"))(t))
		addresses = append(addresses, taken[len(taken)-1].Addr().String())
	}
	sh.run(0, "down")
	moved := fmt.Sprintf("%s\n[parent]\nreplicas = ['%s']\n", smallSite, strings.Join(addresses, "', '"))
	check(t, os.WriteFile(filepath.Join(string(s.Folder), "site.toml"), []byte(moved), 0o600))
	sh.run(0, "restore", "--group", "parent", "old.zip")
	for _, listener := range taken {
		check(t, listener.Close())
	}
	sh.run(0, "up")

	s.client = s.open(old)
	s.finish(s.submit(s.spec(1, time.Minute, "true", "true")).Id, tuttiv1.State_STATE_COMPLETED)
}
