// Package interrupt lets a command tidy up before a signal ends it.
package interrupt

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"tutti/internal/text/term"
)

// Delay calls work with a context that such a signal cancels. The signal ends the process once
// work has returned and its error is printed, so that a shell sees an interrupt and not a failure. A second one ends it at once.
func Delay(ctx context.Context, work func(context.Context) error) error {
	signals, caught := make(chan os.Signal, 1), make(chan os.Signal, 1)
	for _, s := range []os.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP} {
		if !signal.Ignored(s) {
			signal.Notify(signals, s)
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		s := <-signals
		signal.Stop(signals)
		cancel(fmt.Errorf("signal: %v", s))
		caught <- s
	}()
	err := work(ctx)
	signal.Stop(signals)
	close(signals)
	s, interrupted := (<-caught).(syscall.Signal)
	if interrupted && err != nil {
		for line := range strings.SplitSeq(err.Error(), "\n") {
			fmt.Fprintln(os.Stderr, term.Escape(line))
		}
	}
	if interrupted && syscall.Kill(os.Getpid(), s) == nil {
		time.Sleep(time.Second) // Another thread may be the one to take it.
	}
	return err
}
