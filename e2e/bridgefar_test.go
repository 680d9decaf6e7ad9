//go:build slurm

package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

func TestBridgeOverSSHGetsNoVariablesFromAnOlderCredential(t *testing.T) {
	n := newNetwork(t)
	if n == nil {
		return
	}
	s := n.researchersSite("")
	header, keys, _ := strings.Cut(string(must(os.ReadFile(s.Folder.Credential()))(t)), "-----BEGIN")
	beforeBirch := header[:strings.LastIndex(header, "[[scheduler]]")] + "-----BEGIN" + keys
	submit := s.visitor("submit", "--quiet", "--hold", "--limit", "1m", "--piece", "ash:1", "--piece", "birch:1", "--command", "true")
	submit.Env = append(submit.Env, "SECRET=leaked", "TUTTI_CREDENTIAL="+writeFile(t, "older.pem", beforeBirch))
	var id uint64
	out, err := submit.CombinedOutput()
	if _, unread := fmt.Sscan(string(out), &id); err != nil || unread != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for _, piece := range s.await(id, "its row", func(*tuttiv1.Job) bool { return true }).Spec.Pieces {
		if len(piece.Script.Env) > 0 || piece.Script.Dir != "" {
			t.Errorf("the script for %s has the folder %q and the variables %q", piece.Cluster, piece.Script.Dir, piece.Script.Env)
		}
	}
}
