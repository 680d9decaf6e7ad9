package jobspec

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

// checkPieces checks a workflow whose pieces are parted by bars. Each has a node of ash, and a script unless it names its own.
func checkPieces(t *testing.T, pieces string) (*tuttiv1.JobSpec, error) {
	s, err := site.Parse("site.toml", []byte("name='x'\n[[cluster]]\nname='ash'\n[[cluster.nodes]]\nnames='ash[1-9]'\ncpus=1\nmemory='1G'\n"+
		"[[cluster]]\nname='own'\n[cluster.slurm]\nconf='/slurm.conf'"))
	if err != nil {
		t.Fatal(err)
	}
	spec := &tuttiv1.JobSpec{Limit: 60}
	for text := range strings.SplitSeq(pieces, "|") {
		piece := &tuttiv1.Piece{}
		if err := prototext.Unmarshal([]byte(strings.ReplaceAll(text, "bare", "")), piece); err != nil {
			t.Fatal(err)
		}
		if piece.Cluster == "" {
			piece.Cluster = "ash"
		}
		if piece.Nodes = 1; piece.Script == nil && !strings.Contains(text, "bare") {
			piece.Script = &tuttiv1.Script{Text: "true"}
		}
		spec.Pieces = append(spec.Pieces, piece)
	}
	return spec, Check(s, core.ParentGroup, spec, "ann", true)
}

func TestRolesThatCouldNeverWorkAreRefused(t *testing.T) {
	for pieces, want := range map[string]string{
		`name:"a" | name:"a"`:     "two pieces have the name a",
		`name:"a-b" | name:"A_b"`: "would be the same in the name of a variable",
		`name:"1" |`:              "must begin with a letter",
		`name:"a/b" |`:            "must begin with a letter",
		`name:"a" needs:"b" | name:"b" needs:"c" | name:"c" needs:"a"`: "could begin: a needs b, which needs c, which needs a",
		`needs:"b" | name:"b" needs:"c" | name:"c" needs:"b"`:          "b needs c, which needs b",
		`name:"a" needs:"a" |`:                         "piece a: it needs itself",
		`name:"db" | needs:"bd"`:                       `piece 1: needs: the job has no piece "bd", only db, 1`,
		`name:"db" bare | needs:"db"`:                  "piece db, which has no script",
		`service:true | service:true`:                  "every piece is a service",
		`ready_limit:5 |`:                              "ready_limit needs a ready command",
		`ready_limit:nan script{text:"a" ready:"b"} |`: "ready_limit must be from 1s",
		`script{text:"a" ready:" "} |`:                 "the ready command is empty",
		`ready_after:1 |`:                              "for a piece without a script",
		`or{cluster:"ash" nodes:2 service:true} |`:     "belong to the piece",
		`or{cluster:"ash" nodes:2 name:"x"} |`:         "has its piece's name",
		`script{text:"a" hetjob:true} | service:true script{text:"a" hetjob:true}`: "a hetjob has one script",
		`world:true | world:true on_node_loss:NODE_LOSS_REPLACE`:                   "cannot outlive one",
		`world:true |`:                                  "no other piece sets world",
		`world:true | world:true service:true`:          "a service cannot be in the MPI world",
		`world:true | world:true cluster:"own"`:         "own keeps its own Slurm",
		`world:true | needs:"0" | world:true needs:"1"`: "must begin together, but 2 needs 1, which needs 0",
	} {
		if _, err := checkPieces(t, pieces); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", pieces, err, want)
		}
	}
}

func TestAnAlternativeHasItsPiecesRole(t *testing.T) {
	asked, err := checkPieces(t, `name:"db" service:true or{cluster:"ash" nodes:2} | needs:"0" needs:"DB" or{cluster:"ash" nodes:3}`)
	if err != nil {
		t.Fatal(err)
	}
	spec := Chosen(asked, Combinations(asked.Pieces)[3])
	db, model := Task(spec, 0), Task(spec, 1)
	if !db.Service || db.Readiness.GetLimit() != int64(UsualReadyLimit) || db.Waits || !model.Waits || model.Readiness != nil || model.Names[0] != "db" {
		t.Errorf("the tasks are %v and %v", db, model)
	}
}

func TestOnlyResultsPutALostAttemptInDoubt(t *testing.T) {
	service := &wire.RunStatus{Started: 1, Outcome: wire.Outcome_OUTCOME_NODE_FAILURE}
	for outcome, want := range map[wire.Outcome]Fate{wire.Outcome_OUTCOME_COMPLETED: InDoubt, wire.Outcome_OUTCOME_KILLED_ALONE: RunsAgain} {
		runs := []*wire.RunStatus{service, {Started: 1, Outcome: outcome}}
		if got := Decide(false, Attempt{Outcome: service.Outcome, Runs: runs, Work: runs, Results: runs[1:]}); got.Fate != want {
			t.Errorf("with a model that is %v: got %v, want %v", outcome, got, want)
		}
	}
}
