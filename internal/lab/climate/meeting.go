package climate

import (
	"crypto/subtle"
	"errors"
	"io"
	"net"
	"strconv"
	"strings"
	"time"
)

const (
	// patience outlasts the 30 s in which Tutti kills a piece that is alone.
	patience = time.Minute
	// callerPatience is how long a caller has to say the rendezvous word.
	callerPatience = 5 * time.Second
	redialPause    = 20 * time.Millisecond
)

// A meeting is where the pieces find each other: on the first piece's lead host.
type meeting struct {
	address string
	// word is known only to the pieces of this attempt.
	word  string
	start time.Time
	// others is how many pieces there are besides the first.
	others int
}

func meetingFrom(getenv func(string) string) (meeting, error) {
	start, err := strconv.ParseFloat(getenv("TUTTI_START"), 64)
	word := getenv("TUTTI_RENDEZVOUS")
	if err != nil || word == "" {
		return meeting{}, errors.New("this program is a piece of a workflow; submit examples/climate.toml")
	}
	host, _, _ := strings.Cut(getenv("TUTTI_LEADS"), ",")
	return meeting{net.JoinHostPort(host, getenv("TUTTI_PORT")), word, time.UnixMilli(int64(start * 1000)), max(1, strings.Count(getenv("TUTTI_LEADS"), ","))}, nil
}

// accept returns a caller that knows the word for each other piece. So a stranger, or a piece
// of an earlier attempt, is never taken for a partner.
func (m meeting) accept() (partners []net.Conn, _ error) {
	listener, err := net.Listen("tcp", m.address)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	defer time.AfterFunc(patience, func() { _ = listener.Close() }).Stop()
	for len(partners) < m.others {
		conn, err := listener.Accept()
		if err != nil {
			return nil, err
		}
		if m.knowsWord(conn) {
			partners = append(partners, conn)
		} else {
			_ = conn.Close()
		}
	}
	return partners, nil
}

func (m meeting) knowsWord(conn net.Conn) bool {
	word := make([]byte, len(m.word))
	err := conn.SetDeadline(time.Now().Add(callerPatience))
	if err == nil {
		_, err = io.ReadFull(conn, word)
	}
	return err == nil && subtle.ConstantTimeCompare(word, []byte(m.word)) == 1
}

// dial keeps calling, because the partner may start a moment later.
func (m meeting) dial() ([]net.Conn, error) {
	for deadline := time.Now().Add(patience); ; time.Sleep(redialPause) {
		conn, err := net.DialTimeout("tcp", m.address, patience)
		if err == nil {
			_, err = io.WriteString(conn, m.word)
			return []net.Conn{conn}, err
		}
		if time.Now().After(deadline) {
			return nil, err
		}
	}
}
