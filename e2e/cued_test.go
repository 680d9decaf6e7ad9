package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestAPieceThatWaitsBeginsInItsFolderAsThatThenIs(t *testing.T) {
	s := newSite(t)
	spec := s.spec(1, time.Minute, awaitFile("run/err")+"sleep 1; rm -r run; mkdir run; echo new | tee run/in > run/input", "cat - input; echo warning >&2")
	spec.Pieces[0].Name, spec.Pieces[0].Script.Ready, spec.Pieces[1].Needs = "setup", "test -s run/input -a -s run/in", []string{"setup"}
	model := spec.Pieces[1].Script
	model.Dir, model.Input, model.Output, model.Error = filepath.Join(s.work, "run"), "in", "out", "err"
	check(t, os.Mkdir(model.Dir, 0o700))
	s.touch("run/in")
	s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
	if out, err := s.read("run/out"), s.read("run/err"); out != "new\nnew" || err != "warning" {
		t.Errorf("it wrote %q and %q", out, err)
	}
}

func TestAPieceThatWaitsIsToldWhereItsServiceThenIs(t *testing.T) {
	s := newSiteFrom(t, strings.Replace(smallSite, "[[cluster.nodes]]", `agent = [
{nodes = "ash1", host = "127.0.1.1"}, {nodes = "ash2", host = "127.0.1.2"}, {nodes = "ash3", host = "127.0.1.3"}, {nodes = "ash4", host = "127.0.1.4"}]
[[cluster.nodes]]`, 1))
	const where = "echo $TUTTI_HOST_DB $TUTTI_PORT_DB > "
	spec := s.spec(1, time.Minute, "mkdir once && echo $SLURMD_NODENAME > first || "+where+"db; sleep 60", where+"model")
	db, model := spec.Pieces[0], spec.Pieces[1]
	db.Name, db.Service, db.OnNodeLoss, db.Script.Ready = "db", true, tuttiv1.NodeLoss_NODE_LOSS_REPLACE, "test -s db"
	model.Needs, model.Script.Ready = []string{"db"}, where+"probe"
	id := s.running(spec).Summary.Id
	must(s.FailNodes(s.read("first")))(t)
	if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 || s.read("model") != s.read("db") || s.read("probe") != s.read("db") {
		t.Errorf("in attempt %d the service was at %s, and was sought at %s and %s", job.Attempt, s.read("db"), s.read("model"), s.read("probe"))
	}
}

func TestAPieceThatWaitsKeepsAFolderThatWasOnlyMoved(t *testing.T) {
	s := newSite(t)
	spec := s.spec(1, time.Minute, awaitFile("run/out")+"sleep 1; mv run moved", "ls out")
	spec.Pieces[0].Name, spec.Pieces[0].Script.Ready, spec.Pieces[1].Needs = "setup", "test -e moved", []string{"setup"}
	model := spec.Pieces[1].Script
	model.Dir, model.Output = filepath.Join(s.work, "run"), "out"
	check(t, os.Mkdir(model.Dir, 0o700))
	s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
	s.awaitText("moved/out", "out")
}
