package step

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"tutti/internal/contract/wire"
)

// A wish is one byte. Its answer is a line, which is empty unless it is refused.

const (
	// WishPatience is how long an answer is waited for.
	WishPatience = 8 * time.Second
	// carriedBit turns a wish into word that the script's own watchdog has it.
	carriedBit = 0x80
)

// ErrNoWatchdog is the error of a wish that nobody has answered.
var ErrNoWatchdog = errors.New("this process cannot reach its job's watchdog")

// Wishes returns the address at which the watchdog with this mark takes them.
func Wishes(mark string) *net.UnixAddr { return Allocator("wishes of " + mark) }

// Wished returns an address that the watchdog with this mark opens once it has taken a wish. So no answer has to be waited for.
func Wished(mark string, wish wire.Wish) *net.UnixAddr {
	return Allocator(fmt.Sprintf("wish %d of %s", wish, mark))
}

// MostWished returns the most that a watchdog has taken.
func MostWished(mark string) wire.Wish {
	for _, wish := range []wire.Wish{wire.Wish_WISH_REQUEUE_HELD, wire.Wish_WISH_REQUEUE} {
		if conn, err := dialWatchdog(mark, Wished(mark, wish)); err == nil {
			conn.Close()
			return wish
		}
	}
	return wire.Wish_WISH_UNSPECIFIED
}

// AskForRequeue tells this process's watchdog that its job is to run again, or be held.
func AskForRequeue(hold bool) error {
	wish := wire.Wish_WISH_REQUEUE
	if hold {
		wish = wire.Wish_WISH_REQUEUE_HELD
	}
	return sendWish(byte(wish))
}

// TellCarried tells this process's watchdog that the script's own has a wish.
func TellCarried(wish wire.Wish) {
	_ = sendWish(byte(wish) | carriedBit) // Whoever asked then gets no answer.
}

func sendWish(wish byte) error {
	mark := os.Getenv(MarkName)
	conn, err := dialWatchdog(mark, Wishes(mark))
	if err != nil {
		return ErrNoWatchdog
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(WishPatience)) // If either of these fails, so does the read.
	_, _ = conn.Write([]byte{wish})
	answer, _ := io.ReadAll(conn)
	switch refusal, whole := strings.CutSuffix(string(answer), "\n"); {
	case !whole:
		return ErrNoWatchdog
	case refusal != "":
		return errors.New(refusal)
	}
	return nil
}

// ServeWish is the watchdog's side of those.
func ServeWish(conn *net.UnixConn, take func(wish wire.Wish, carried bool) (refusal string, answers bool)) {
	asked := []byte{0}
	if _, err := conn.Read(asked); err != nil || wire.Wish_name[int32(asked[0]&^carriedBit)] == "" {
		return
	}
	if refusal, answers := take(wire.Wish(asked[0]&^carriedBit), asked[0]&carriedBit != 0); answers {
		_, _ = io.WriteString(conn, refusal+"\n") // The caller may have been killed.
	}
}

// InGrace reports whether this process's job is being stopped. Its watchdog then says when the grace is over.
func InGrace() bool {
	mark := os.Getenv(MarkName)
	if mark == "" || !Stopping(mark) {
		return false
	}
	conn, err := dialWatchdog(mark, Wishes(mark)) // One that is gone seems to be stopping too.
	if err == nil {
		conn.Close()
	}
	return err == nil
}
