package batchjob

import (
	"fmt"
	"time"

	"tutti/internal/scripts/watchdog"
)

// A voice writes a guard's lines, and its beats. It drops what srun does not take, since a guard
// that is cut off must still keep its deadline.
type voice struct {
	node  string
	lines chan string
	done  chan struct{}
}

func newVoice(node string) *voice {
	v := &voice{node: node, lines: make(chan string, 1024), done: make(chan struct{})}
	go func() {
		defer close(v.done)
		for beats, last := time.Tick(beatPeriod), watchdog.Now(); ; {
			select {
			case <-beats:
				now := watchdog.Now()
				fmt.Println(node, beatWord, int64(now-last))
				last = now
			case line := <-v.lines:
				if line == "" {
					return
				}
				fmt.Println(line)
			}
		}
	}()
	return v
}

func (v *voice) say(word string, number int64) {
	select {
	case v.lines <- fmt.Sprint(v.node, " ", word, " ", number):
	default:
	}
}

// close gives the last lines a moment to go out.
func (v *voice) close() {
	go func() { v.lines <- "" }()
	select {
	case <-v.done:
	case <-time.After(beatPeriod):
	}
}
