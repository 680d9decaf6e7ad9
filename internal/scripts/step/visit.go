package step

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"

	"tutti/internal/contract/wire"
)

// LargestRead is the most of a file that one request brings.
const LargestRead = 1 << 20

// Entrance returns the address at which the watchdog with this mark takes its agent's visitors.
func Entrance(mark string) *net.UnixAddr { return Allocator("entrance of " + mark) }

// DialEntrance reaches it.
func DialEntrance(mark string) (*net.UnixConn, error) { return dialWatchdog(mark, Entrance(mark)) }

// PorterOf returns the address of the process that carries the tunnels of the script with this mark.
func PorterOf(mark string) *net.UnixAddr { return Allocator("porter of " + mark) }

// DialPorter reaches it, if it is this user's.
func DialPorter(mark string) (*net.UnixConn, error) {
	conn, err := net.DialUnix("unix", nil, PorterOf(mark))
	if err == nil && !isTrusted(conn) {
		conn.Close()
		return nil, errStranger
	}
	return conn, err
}

// Gone reports whether nothing listens at an address that the watchdog with this mark keeps to its end.
func Gone(mark string) bool {
	conn, err := net.DialUnix("unix", nil, DevicesOf(mark))
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

// A Visit is a stream to one of a job's nodes, from outside the job.
type Visit struct {
	conn io.Closer
	link *Link
}

// Arrive waits for the node's welcome. It closes the stream if there is none.
func Arrive(conn io.ReadWriteCloser) (*Visit, error) {
	v, reception := &Visit{conn, NewLink(conn, conn)}, &wire.Reception{}
	err := v.link.Receive(reception)
	if reception.Trouble != "" {
		err = errors.New(reception.Trouble)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return v, nil
}

// Close ends the visit, and stops its command.
func (v *Visit) Close() error { return v.conn.Close() }

// A FileError is the node's word that it cannot read a file. The visit can go on.
type FileError string

func (e FileError) Error() string { return string(e) }

// ReadFile returns up to length bytes of one of the visit's files, and its size.
func (v *Visit) ReadFile(path string, offset int64, length int) (data []byte, size int64, err error) {
	answer := &wire.FileRead{}
	v.link.Send(&wire.ReadFile{Path: path, Offset: offset, Length: int32(length)})
	if err = v.link.Receive(answer); answer.Trouble != "" {
		err = FileError(answer.Trouble)
	}
	return answer.Data, answer.Size, err
}

// A Command is what a visitor runs. It has the script's environment, and then Env.
type Command struct {
	Args, Env []string
	// Dir takes the place of the script's folder, if the node has it.
	Dir string
	// Model is for a node that may not be the script's.
	Model Model
	// Window gives the command a terminal, unless it is nil.
	Window         *Window
	Stdin          io.Reader
	Stdout, Stderr io.Writer
}

// A Window is the size of a terminal.
type Window struct{ Rows, Columns int }

func (w *Window) message() *wire.Terminal {
	if w == nil {
		return nil
	}
	return &wire.Terminal{Rows: int32(w.Rows), Columns: int32(w.Columns)}
}

// Resize tells a running command of its new window.
func (v *Visit) Resize(w *Window) {
	v.link.Send(&wire.ToTasks{Body: &wire.ToTasks_Resize{Resize: w.message()}})
}

// Signal passes one to a running command.
func (v *Visit) Signal(s syscall.Signal) {
	v.link.Send(&wire.ToTasks{Body: &wire.ToTasks_Signal{Signal: int32(s)}})
}

// Start sends the command. It returns what waits for its end, closes the visit, and gives its exit code.
func (v *Visit) Start(c *Command) (wait func() (int, error)) {
	s := &taskSet{link: v.link, close: v.Close, more: make(chan struct{}, 1), ended: make(chan struct{})}
	model := c.Model.launch
	v.link.Send(&wire.ToTasks{Body: &wire.ToTasks_Launch{Launch: &wire.Launch{
		Tasks: []*wire.Launch_Member{{ReadsInput: true}}, Args: JoinWords(c.Args), Env: slices.Concat(model.GetEnv(), JoinWords(c.Env)),
		Dir: []byte(cmp.Or(c.Dir, string(model.GetDir()))), Path: model.GetPath(), Umask: model.GetUmask(), Limits: model.GetLimits(),
		Unbuffered: true, Terminal: c.Window.message(),
	}}})
	go feed(c.Stdin, []*taskSet{s})
	return func() (code int, err error) {
		var unwritten error
		pass := func(to io.Writer, data []byte) {
			if len(data) > 0 && unwritten == nil {
				if _, unwritten = to.Write(data); unwritten != nil {
					v.Close()
				}
			}
		}
		err = s.follow(func(_ *taskSet, news *wire.FromTasks) {
			code = max(code, int(news.GetExitCode()))
			pass(c.Stdout, news.GetOutput())
			pass(c.Stderr, news.GetError())
		})
		switch _, lost := errors.AsType[lostError](err); {
		case unwritten != nil:
			return 1, unwritten
		case lost:
			return 1, fmt.Errorf("the job has ended, or its node is out of reach: %w", err)
		case err != nil:
			return NotStarted, err
		}
		return code, nil
	}
}
