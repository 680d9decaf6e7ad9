package jobspec

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
)

func siteWithSSH(t *testing.T, first string) *site.Site {
	t.Helper()
	text := "name = 'mine'\n[[cluster]]\nname = 'ash'\n" + first + "\nnodes = [{ names = 'ash1', cpus = 1, memory = '1G' }]\n" +
		"[[cluster]]\nname = 'birch'\nnodes = [{ names = 'birch1', cpus = 1, memory = '1G' }]\n[[cluster]]\nname = 'elm'\nslurm.ssh = 'login'\n"
	s, err := site.Parse("site.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func running(cluster string, script *tuttiv1.Script) *tuttiv1.Piece {
	script.Text = "true"
	return &tuttiv1.Piece{Cluster: cluster, Nodes: 1, Script: script}
}

func TestAFarScriptThatWasPlacedAsANearOneIsRefused(t *testing.T) {
	t.Parallel()
	for cluster, refused := range map[string]bool{"birch": false, "elm": true, "coast/petrel": true} {
		asked := job(running("ash", &tuttiv1.Script{}), running(cluster, &tuttiv1.Script{Gid: new(uint32(100)), Env: []string{"TOKEN=secret"}}))
		if err := Check(siteWithSSH(t, ""), 0, asked, "ann", true); (err != nil) != refused || refused && !strings.Contains(err.Error(), "takes nothing from your machine") {
			t.Errorf("%s: got %v", cluster, err)
		}
	}
}

func TestAMistypedClusterIsNotBlamedOnItsFolder(t *testing.T) {
	t.Parallel()
	asked := job(running("ash", &tuttiv1.Script{}), running("Elm", &tuttiv1.Script{Dir: "~/runs"}))
	if err := Check(siteWithSSH(t, ""), 0, asked, "ann", true); err == nil || !strings.Contains(err.Error(), `unknown cluster "Elm"`) {
		t.Errorf("got %v", err)
	}
}

func TestAJobsHomeIsFixedAtItsSubmission(t *testing.T) {
	t.Parallel()
	far := func() *tuttiv1.Piece { return running("coast/petrel", &tuttiv1.Script{StageOut: []string{"out"}}) }
	either := far()
	either.Or = append(either.Or, running("birch", &tuttiv1.Script{Dir: "/work", Umask: new(uint32(0o22)), Gid: new(uint32(7))}))
	private := new(uint32(0o77))
	for name, c := range map[string]struct {
		first string
		piece *tuttiv1.Piece
		want  *tuttiv1.StageHome
	}{
		"the first cluster":             {"", far(), &tuttiv1.StageHome{Cluster: "ash", Umask: private}},
		"the first is retired":          {"retired = true", far(), &tuttiv1.StageHome{Cluster: "birch", Umask: private}},
		"an alternative works in there": {"", either, &tuttiv1.StageHome{Cluster: "birch", Umask: private, Gid: new(uint32(7))}},
	} {
		asked := job(c.piece)
		asked.StageDir, asked.StageHome = "/work", &tuttiv1.StageHome{Cluster: "elm", Umask: private}
		if err := Check(siteWithSSH(t, c.first), 0, asked, "ann", true); err != nil || !proto.Equal(asked.StageHome, c.want) {
			t.Errorf("%s: got %v and %v, want %v", name, asked.StageHome, err, c.want)
		}
	}
}
