package watchdog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"os/user"
	"syscall"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/staging"
	"tutti/internal/scripts/step"
)

// copierWord makes the watchdog verb one end of one try at a transfer, with only the files' owner's rights.
const copierWord = "copy"

// copyFiles takes its order on standard input, and reports on standard output. It inherits its connections, and has no credential.
func copyFiles() error {
	link, order := step.NewLink(os.Stdin, os.Stdout), &wire.CopyOrder{}
	if err := link.Receive(order); err != nil {
		return err
	}
	go func() {
		_, _ = io.Copy(io.Discard, link.Rest()) // However it ends, the agent has gone.
		os.Exit(1)
	}()
	script := cmp.Or(order.Script, &tuttiv1.Script{})
	task, umask := &wire.Task{User: order.Owner, Gid: script.Gid, Script: script}, jobenv.UmaskOf(script)
	end := staging.End{Order: order, Umask: fs.FileMode(umask), Progress: func(report *wire.CopyReport) { link.Send(report) }}
	syscall.Umask(umask)
	var owner *user.User
	if owner, end.Trouble = becomeOwner(task); end.Trouble == nil {
		end.Dir, end.Trouble = folderOf(task, owner)
	}
	_, end.NoOwner = errors.AsType[lookupError](end.Trouble)
	if order.Stop {
		if end.Trouble == nil {
			end.Tidy()
		}
		link.Send(&wire.CopyReport{})
		return nil
	}
	connections := make([]net.Conn, staging.Connections)
	for i := range connections {
		file := os.NewFile(uintptr(inherited+i), "connection")
		conn, err := net.FileConn(file)
		if err != nil {
			return err
		}
		connections[i] = conn
		file.Close()
	}
	link.Send(end.Run(context.Background(), connections))
	return nil
}

// folderOf returns the folder that a task's script would run in.
func folderOf(task *wire.Task, owner *user.User) (string, error) {
	err := placeGuest(&rows.WatchdogSpec{Order: &wire.StartShare{Task: task}, Scratch: rand.Text()}, owner, true)
	return cmp.Or(task.Script.Dir, owner.HomeDir), err
}
