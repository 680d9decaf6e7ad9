package watchdog

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"syscall"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
	"tutti/internal/scripts/tunnel"
)

// A porter is a process that carries one visit, or one script's tunnels, and so keeps them through a restart of its agent.
// The watchdog could not, since last bytes may still be on their way when the job has ended.

// PorterWord makes the watchdog verb a porter.
const PorterWord = "porter"

// A load is what a porter reads on its standard input.
type load struct {
	// Mark is the watchdog's.
	Mark  string
	Visit *wire.Visit
	// The rest is for tunnels. The porter inherits its own socket, and then a listener and a claim for each piece of Far.
	Folder folder
	Order  []byte
	Far    []int32
}

func (h *Host) startPorter(l load, files ...*os.File) (*exec.Cmd, error) {
	text, err := json.Marshal(l)
	if err != nil {
		return nil, err
	}
	cmd := step.Self("watchdog", PorterWord)
	cmd.Env, cmd.Stdin, cmd.ExtraFiles, cmd.SysProcAttr = h.PorterEnv, bytes.NewReader(text), files, &syscall.SysProcAttr{Setsid: true}
	return cmd, cmd.Start()
}

// Carry does a porter's work, and returns once nothing more will be carried.
func Carry(boards tunnel.Boards) error {
	var l load
	if err := json.NewDecoder(os.Stdin).Decode(&l); err != nil {
		return err
	}
	if l.Visit == nil {
		return carryTunnels(l, boards)
	}
	(&Host{Boards: boards}).meet(l.Visit, func() (io.ReadWriteCloser, error) { return enter(l.Mark) })
	return nil
}
