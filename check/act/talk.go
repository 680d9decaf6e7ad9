package act

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"tutti/check/record"
)

// talk sends the other piece long lines for some seconds, and checks each that it hears.
func talk() *record.Talk {
	heard := new(record.Talk)
	if err := converse(int(number("TUTTI_PIECE")), heard); err != nil {
		heard.Error = err.Error()
	}
	return heard
}

func line(piece, n int) string {
	return strings.Repeat(fmt.Sprintf("%s %d %d;", os.Getenv("TUTTI_RENDEZVOUS"), piece, n), 100) + "\n"
}

func converse(piece int, heard *record.Talk) error {
	deadline := time.Now().Add(record.TalkLimit * time.Second)
	other, err := meet(piece, deadline)
	if err != nil {
		return err
	}
	defer other.Close()
	if err := other.SetDeadline(deadline); err != nil {
		return err
	}
	for lines := bufio.NewReader(other); heard.Lines < record.TalkLines; heard.Lines++ {
		time.Sleep(beat / 2)
		if _, err := io.WriteString(other, line(piece, heard.Lines)); err != nil {
			return err
		}
		said, err := lines.ReadString('\n')
		if !strings.HasPrefix(line(1-piece, heard.Lines), said) {
			heard.Wrong = fmt.Sprintf("%.100s", said)
		}
		if err != nil || heard.Wrong != "" {
			return err
		}
	}
	return nil
}

// meet dials once, since a tunnel waits for the far script to listen.
func meet(piece int, deadline time.Time) (net.Conn, error) {
	lead, _, _ := strings.Cut(os.Getenv("TUTTI_LEADS"), ",")
	address := net.JoinHostPort(lead, os.Getenv("TUTTI_PORT"))
	if piece != 0 {
		return net.DialTimeout("tcp", address, time.Until(deadline))
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	time.AfterFunc(time.Until(deadline), func() { listener.Close() })
	return listener.Accept()
}
