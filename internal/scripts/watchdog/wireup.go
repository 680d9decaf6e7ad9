package watchdog

import (
	"crypto/rand"
	"os"
	"os/exec"
	"slices"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/pmi"
	"tutti/internal/scripts/pmix"
	"tutti/internal/scripts/step"
)

// A wireUp is what a supervisor does for its tasks' MPI library.
type wireUp interface {
	start(task *exec.Cmd, rank int32) error
	// hear takes a message from the step's caller.
	hear(*wire.WireUp)
	// close follows the last task's end.
	close()
}

func openWireUp(launch *wire.Launch, link *step.Link) (wireUp, error) {
	switch {
	case launch.Crowded:
		return crowdedDaemons{}, nil
	case launch.World == nil:
		return noWireUp{}, nil
	}
	up := func(news *wire.WireUp) { link.Send(&wire.FromTasks{Body: &wire.FromTasks_WireUp{WireUp: news}}) }
	proxy, err := pmix.Open(launch.World, os.Getenv(step.MarkName), up)
	if err != nil {
		return noWireUp{}, err
	}
	return bothPMIs{pmi.New(launch.World, len(launch.Tasks), up), proxy}, nil
}

type noWireUp struct{}

func (noWireUp) start(task *exec.Cmd, _ int32) error { return task.Start() }
func (noWireUp) hear(*wire.WireUp)                   {}
func (noWireUp) close()                              {}

// crowdedDaemons each get a folder of shared memory for their ranks, until the job ends.
type crowdedDaemons struct{ noWireUp }

func (crowdedDaemons) start(task *exec.Cmd, _ int32) error {
	folder := pmix.Folder(os.Getenv(step.MarkName), rand.Text())
	if err := os.Mkdir(folder, 0o700); err != nil {
		return err
	}
	task.Env = append(pmix.UseFolder(folder), task.Env...)
	return task.Start()
}

// bothPMIs offers each task PMI and PMIx, and it takes what its library speaks.
type bothPMIs struct {
	pmi  *pmi.Server
	pmix *pmix.Proxy
}

func (w bothPMIs) start(task *exec.Cmd, rank int32) error {
	socket, env, err := w.pmi.Attach(rank)
	if err != nil {
		return err
	}
	defer socket.Close()
	task.ExtraFiles = append(make([]*os.File, pmi.Descriptor-inherited), socket)
	task.Env = slices.Concat(pmix.UseFolder(w.pmix.Folder(rank)), task.Env, env, w.pmix.Variables(rank))
	return w.pmix.Start(rank, task)
}

func (w bothPMIs) hear(news *wire.WireUp) {
	if fence := news.GetBarrier(); fence != nil {
		w.pmi.Pass(fence)
	}
	w.pmix.Hear(news)
}

func (w bothPMIs) close() { w.pmix.Close() }
