package follow

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

const (
	// nodePatience is how long a node may take to answer, and nodeRest how long one that did not is left alone.
	nodePatience, nodeRest = 10 * time.Second, 5 * time.Second
	// comparePatience is how long a node may take to say whether a file here is its own.
	comparePatience = 2 * time.Second
	// clockSlack allows for a file server's clock.
	clockSlack = 5 * time.Minute
	// mostMute is how many silent nodes end the comparing of files.
	mostMute = 2
)

// A location is a path at a partner, or at this site if that is empty.
type location struct{ partner, path string }

// A source is where one file is read: here if this machine has it, and otherwise on the node that wrote it.
type source struct {
	location
	// request is nil if no node is known to have it. A file here that is older than written is another with its name.
	request *tuttiv1.VisitRequest
	written time.Time
	// host is the node that wrote it. Compared is set once that has been asked about the file here, and other if it has another.
	host            string
	compared, other bool
	// vouched is set once it has said that the file here is its own, or the user has been told that it cannot say.
	vouched bool

	visit *step.Visit
	node  string
	// failure stands for the node's answer until retry.
	failure error
	retry   time.Time
}

// writtenBy notes the latest run to have the file.
func (s *source) writtenBy(job uint64, piece int, run *tuttiv1.PieceRun) {
	if started := time.Unix(0, int64(core.TimeOf(run.Started))); s.request == nil || started.After(s.written) {
		s.close()
		s.request, s.written = &tuttiv1.VisitRequest{Id: job, Piece: int32(piece), Files: true}, started
		s.host, s.compared, s.other, s.vouched = append(jobenv.NodeNames(run.Nodes), "")[0], false, false, false
	}
}

func (s *source) isHere() bool {
	if s.visit != nil || s.partner != "" || s.other {
		return false
	}
	if s.request == nil || s.path == os.DevNull {
		return true
	}
	info, err := os.Stat(s.path)
	if err != nil || info.ModTime().Before(s.written.Add(-clockSlack)) {
		return false
	}
	_, _, err = jobenv.ReadOutput(s.path, nil, 0)
	return !errors.Is(err, os.ErrPermission)
}

// compare asks the node whether the file here is the one that it wrote. If it cannot say, the file's date must do.
// Mute has the nodes that have not answered, which are asked no more.
func (s *source) compare(ctx context.Context, c *client.Client, mute map[string]bool) {
	if s.compared || s.host == "" || mute[s.host] || len(mute) >= mostMute || s.path == os.DevNull || !s.isHere() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, comparePatience)
	defer cancel()
	behind := false
	if s.open(ctx, c) == nil {
		visit := s.visit
		defer context.AfterFunc(ctx, func() { visit.Close() })()
		s.other, behind = s.differs()
		s.vouched = ctx.Err() == nil
	}
	// One that is only behind may be shared, so it is compared again if the node goes.
	if s.compared = !behind; !behind {
		s.close()
	}
	if ctx.Err() != nil {
		mute[s.host] = true
	}
}

// doubt says, once, that the file here is read with no word from its node.
func (s *source) doubt(note func(string)) {
	if !s.vouched && s.host != "" && s.path != os.DevNull && s.isHere() {
		s.vouched = true
		note(fmt.Sprintf("%s could not be asked, so this is this machine's %s, which is the job's only if that folder is shared", s.host, s.path))
	}
}

// differs compares the ends of the file here with the node's. A shared one may grow meanwhile.
func (s *source) differs() (other, behind bool) {
	buffer := make([]byte, tailBytes)
	_, size, _ := jobenv.ReadOutput(s.path, nil, 0) // The next read fails too.
	var theirSize int64
	for _, offset := range []int64{0, max(0, size-tailBytes)} {
		ours, _, err := jobenv.ReadOutput(s.path, buffer, offset)
		if err != nil {
			return false, false
		}
		var theirs []byte
		if theirs, theirSize, err = s.visit.ReadFile(s.path, offset, tailBytes); err != nil || !bytes.HasPrefix(theirs, ours) {
			return err == nil, false
		}
	}
	_, size, err := jobenv.ReadOutput(s.path, nil, 0)
	return false, err == nil && size < theirSize
}

// read is like [jobenv.ReadOutput].
func (s *source) read(ctx context.Context, c *client.Client, buffer []byte, offset int64) (data []byte, size int64, err error) {
	if s.isHere() {
		return jobenv.ReadOutput(s.path, buffer, offset)
	}
	if time.Now().Before(s.retry) {
		return nil, 0, s.failure
	}
	kept := s.visit != nil
	data, size, err = s.ask(ctx, c, offset, len(buffer))
	if _, answered := errors.AsType[step.FileError](err); err != nil && !answered && kept {
		s.close() // The visit may have ended while the reader was away.
		data, size, err = s.ask(ctx, c, offset, len(buffer))
	}
	if _, answered := errors.AsType[step.FileError](err); answered {
		return nil, 0, fmt.Errorf("%s is not on this machine, and %s cannot read it: %w", s.path, s.node, err)
	} else if err != nil {
		s.close()
		s.failure, s.retry = fmt.Errorf("%s is not on this machine, and its node cannot be asked: %w", s.path, err), time.Now().Add(nodeRest)
		return nil, 0, s.failure
	}
	return data, size, nil
}

func (s *source) ask(ctx context.Context, c *client.Client, offset int64, most int) (data []byte, size int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	if s.visit == nil {
		if err := s.open(ctx, c); err != nil {
			return nil, 0, err
		}
	}
	visit := s.visit
	defer context.AfterFunc(ctx, func() { visit.Close() })()
	return visit.ReadFile(s.path, offset, most)
}

func (s *source) open(ctx context.Context, c *client.Client) error {
	conn, node, err := c.Visit(ctx, s.request)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	s.node = node
	s.visit, err = step.Arrive(conn)
	return err
}

// close lets the next read begin afresh.
func (s *source) close() {
	if s.visit != nil {
		s.visit.Close()
	}
	s.visit, s.retry = nil, time.Time{}
}
