package step

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"tutti/internal/scripts/jobenv"
)

// Version rises when a step's caller could no longer work with the watchdogs of an earlier program.
//
// A script may run through an upgrade. Its watchdogs are then still the old program, whose file
// is gone, and its srun is the new one. So the agent lends out the program that the script's
// watchdog runs, and the caller turns into that.
const Version = 3

// lendPoll is how often a caller looks for an agent that is restarting.
const lendPoll = 200 * time.Millisecond

func lender(mark string) *net.UnixAddr { return Allocator("program of " + mark) }

// Lend hands program to every caller of the script with this mark, until the result is closed.
// It then closes program.
func Lend(mark string, program *os.File) (io.Closer, error) {
	listener, err := net.ListenUnix("unix", lender(mark))
	if err != nil {
		return nil, errors.Join(err, program.Close())
	}
	go func() {
		defer program.Close()
		for {
			conn, err := listener.AcceptUnix()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil {
				time.Sleep(lendPoll) // It is out of descriptors.
				continue
			}
			_, _, _ = conn.WriteMsgUnix([]byte{0}, syscall.UnixRights(int(program.Fd())), nil) // The caller tries again.
			conn.Close()
		}
	}()
	return listener, nil
}

// Borrow returns the program that is lent to the script with this mark. Anyone can listen
// at a free address, so it takes one only from the user that the watchdog runs as.
func Borrow(mark string, watchdogsUser uint32) (*os.File, error) {
	conn, err := net.DialUnix("unix", nil, lender(mark))
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if peer, err := PeerOf(conn); err != nil || peer.Uid != watchdogsUser {
		return nil, errors.New("another user listens in the agent's place")
	}
	const descriptorSize = 4
	control := make([]byte, syscall.CmsgSpace(descriptorSize))
	_, n, _, _, err := conn.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return nil, err
	}
	if messages, _ := syscall.ParseSocketControlMessage(control[:n]); len(messages) == 1 {
		if files, _ := syscall.ParseUnixRights(&messages[0]); len(files) == 1 {
			return os.NewFile(uintptr(files[0]), "the job's program"), nil
		}
	}
	return nil, errors.New("the agent sent no program")
}

// handOver runs this command again as the program of the script's watchdog. It returns only if it cannot.
func (j *Job) handOver(mark string, allocator *net.UnixConn) error {
	watchdog, err := PeerOf(allocator)
	if err != nil {
		return err
	}
	allocator.Close()
	program, err := Borrow(mark, watchdog.Uid)
	if err != nil {
		j.Warn("this job began under another version of tutti, so the step waits for its node's agent to restart")
	}
	for began := time.Now(); err != nil && time.Since(began) < Endurance && !Stopping(mark); {
		time.Sleep(lendPoll)
		program, err = Borrow(mark, watchdog.Uid)
	}
	if err == nil {
		defer program.Close()
		err = jobenv.Self().Limits.Exec(fmt.Sprint("/proc/self/fd/", program.Fd()), os.Args, os.Environ())
	}
	return fmt.Errorf("cannot run the version of tutti under which this job began: %w", err)
}
