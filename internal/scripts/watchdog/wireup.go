package watchdog

import (
	"os"
	"os/exec"
	"slices"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/pmi"
	"tutti/internal/scripts/pmix"
	"tutti/internal/scripts/step"
)

// A wireUp offers a shepherd's tasks both PMI and PMIx, and each takes what its MPI library
// speaks. A nil one offers nothing.
type wireUp struct {
	pmi  *pmi.Server
	pmix *pmix.Door
}

func openWireUp(launch *wire.Launch, link *step.Link) (*wireUp, error) {
	if launch.World == nil {
		return nil, nil
	}
	up := func(news *wire.WireUp) { link.Send(&wire.FromTasks{Body: &wire.FromTasks_WireUp{WireUp: news}}) }
	door, err := pmix.Open(launch.World, os.Getenv(step.MarkName), up)
	if err != nil {
		return nil, err
	}
	return &wireUp{pmi: pmi.New(launch.World, len(launch.Tasks), up), pmix: door}, nil
}

// start starts one task, which can then reach the others.
func (w *wireUp) start(cmd *exec.Cmd, rank int32) error {
	if w == nil {
		return cmd.Start()
	}
	socket, env, err := w.pmi.Attach(rank)
	if err != nil {
		return err
	}
	defer socket.Close()
	cmd.ExtraFiles = append(make([]*os.File, pmi.Descriptor-inherited), socket)
	cmd.Env = slices.Concat(w.pmix.Defaults(rank), cmd.Env, env, w.pmix.Variables(rank))
	return w.pmix.Start(rank, cmd)
}

func (w *wireUp) hear(news *wire.WireUp) {
	if w == nil {
		return
	}
	if fence := news.GetFence(); fence != nil {
		w.pmi.Pass(fence)
	}
	w.pmix.Hear(news)
}

func (w *wireUp) close() {
	if w != nil {
		w.pmix.Close()
	}
}
