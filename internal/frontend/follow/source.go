package follow

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// nodePatience is how long a node may take to answer, and nodeRest how long one that did not is left alone.
const nodePatience, nodeRest = 10 * time.Second, 5 * time.Second

// A location is a path at a partner, or at this site if that is empty.
type location struct{ partner, path string }

// A source is where one file is read: here if this machine has that very file, and otherwise on the node that wrote it.
type source struct {
	location
	// run is the latest to have the file, and request leads to its node. They are nil if the file's name shows whose it is.
	run     *tuttiv1.PieceRun
	request *tuttiv1.VisitRequest

	visit *step.Visit
	node  string
	// failure stands for the node's answer until retry.
	failure error
	retry   time.Time
}

// writtenBy notes the latest run to have the file.
func (s *source) writtenBy(job uint64, piece int, run *tuttiv1.PieceRun) {
	if s.run == nil || run.Started > s.run.Started || s.request.Id == job && s.request.Piece == int32(piece) {
		s.close()
		s.run, s.request = run, &tuttiv1.VisitRequest{Id: job, Piece: int32(piece), Files: true}
	}
}

func (s *source) isHere() bool {
	if s.visit != nil || s.partner != "" {
		return false
	}
	if s.run == nil || s.path == os.DevNull {
		return true
	}
	if is, _ := jobenv.IsAmong(s.path, s.run.Files); !is {
		return false
	}
	_, _, err := jobenv.ReadOutput(s.path, nil, 0)
	return !errors.Is(err, os.ErrPermission)
}

// whyNotHere begins an error.
func (s *source) whyNotHere() string {
	if is, found := jobenv.IsAmong(s.path, s.run.Files); found && !is && s.partner == "" {
		return s.path + " on this machine is not known to be the file that the job wrote"
	}
	return s.path + " is not on this machine"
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
		return nil, 0, fmt.Errorf("%s, and %s cannot read it: %w", s.whyNotHere(), s.node, err)
	} else if err != nil {
		s.close()
		s.failure, s.retry = fmt.Errorf("%s, and its node cannot be asked: %w", s.whyNotHere(), err), time.Now().Add(nodeRest)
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
