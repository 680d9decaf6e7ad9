package watchdog

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tutti/internal/contract/coretest"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/watch"
)

func TestAnEpilogWaitsUntilItsRecordCanBeWritten(t *testing.T) {
	t.Parallel()
	cluster := &site.Cluster{Nodes: []site.Node{{Name: "n1"}}, Classes: []site.Class{{}}}
	dir, ended := t.TempDir(), make(chan string)
	cluster.Epilog, _ = install(t, "#!/bin/sh\necho it ran; exit 1")
	chores, err := (&Scripts{background: func(work, done func()) { go func() { work(); done() }() }}).OpenChores(dir, cluster, unlogged)
	if err != nil {
		t.Fatal(err)
	}
	obstacle := filepath.Join(dir, nodePrefix+"n1")
	if err := os.WriteFile(obstacle, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	chores.Run(&wire.Chore{Kind: wire.Chore_KIND_EPILOG, Node: "n1", Job: &wire.StartShare{Job: 7, Task: &wire.Task{}}}, func(words string) { ended <- words })
	time.Sleep(2 * time.Second)
	if err := os.Remove(obstacle); err != nil {
		t.Fatal(err)
	}
	if words := <-ended; words != "it ran (exit code 1)" {
		t.Errorf("it ended with %q", words)
	}
}

func TestAStageInThatIsFrozenUntilItsLimitHasNotTimedOut(t *testing.T) {
	job := newRig(t, "true").order
	job.Task.Script.Prepare, job.Task.PrepareLimit = "sleep 600", int64(8*time.Second)
	chore := &wire.Chore{Kind: wire.Chore_KIND_STAGE, Job: job, Limit: job.Task.PrepareLimit, Fence: int64(Now().Add(6 * time.Second))}
	if trouble := new(Scripts).StageIn(t.Context(), t.TempDir(), chore, nil); !jobspec.Lost(chore.End.Outcome) {
		t.Errorf("it is blamed: %s", trouble)
	}
}

func TestThePrologOfAnAgentOfFormat6IsNotToldOfAgain(t *testing.T) {
	t.Parallel()
	program, _ := install(t, "#!/bin/sh\nexit 1")
	dir := t.TempDir()
	node := folder(filepath.Join(dir, nodePrefix+"n1"))
	if err := os.Mkdir(string(node), 0o700); err != nil {
		t.Fatal(err)
	}
	if newProgramRun(node.path(choreFolders[wire.Chore_KIND_PROLOG]), program, nil).finish(unlogged) == "" {
		t.Fatal("it passed")
	}
	chores, err := new(Scripts).OpenChores(dir, &site.Cluster{}, unlogged)
	if err != nil {
		t.Fatal(err)
	}
	if words := chores.runProgram(node, chores.Owed()[0]); words != "" {
		t.Errorf("it is told as %q", words)
	}
}

func TestAStageInThatFailsAfterAFreezeIsNotBlamed(t *testing.T) {
	job := newRig(t, "true").order
	job.Task.Script.Prepare, job.Task.PrepareLimit = "sleep 8; exit 1", int64(time.Minute)
	chore := &wire.Chore{Kind: wire.Chore_KIND_STAGE, Job: job, Limit: job.Task.PrepareLimit, Fence: int64(Now().Add(6 * time.Second))}
	fences := make(chan int64, 1)
	time.AfterFunc(12*time.Second, func() { fences <- int64(Now().Add(time.Minute)) })
	if trouble := new(Scripts).runStageIn(t.Context(), t.TempDir(), chore, watch.StageOrder(chore, nil, Now()), fences); !jobspec.Lost(chore.End.Outcome) {
		t.Errorf("it is blamed: %s", trouble)
	}
}

func TestAnEpilogIsAwaitedThoughTheSiteNoLongerHasOne(t *testing.T) {
	t.Parallel()
	config, err := site.Parse("site.toml", []byte("name = 's'\n[[cluster]]\nname = 'a'\nnodes = [{names = 'n1', cpus = 2, memory = '8G'}]\n"))
	dir := t.TempDir()
	node := folder(filepath.Join(dir, nodePrefix+"n1"))
	owed := &wire.Chore{Kind: wire.Chore_KIND_EPILOG, Node: "n1", Job: &wire.StartShare{Job: 7, Task: &wire.Task{}}}
	if err := errors.Join(err, os.Mkdir(string(node), 0o700), node.write(owedFile, owed, false)); err != nil {
		t.Fatal(err)
	}
	keeper, lockErr := programRun{folder: folder(node.path(choreFolders[owed.Kind]))}.lock()
	ended := make(chan struct{}, 2)
	chores, err := (&Scripts{background: func(work, _ func()) { go func() { work(); ended <- struct{}{} }() }}).OpenChores(dir, config.Group(1), unlogged)
	if err := errors.Join(lockErr, err); err != nil {
		t.Fatal(err)
	}
	agent.New(coretest.NewEnv(0), config.Group(1), 1, nil).SetChores(chores)
	select {
	case <-ended:
		t.Fatal("the agent is done with it while it runs")
	case <-time.After(time.Second):
	}
	keeper.Close()
	<-ended
}
