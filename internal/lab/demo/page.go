package demo

import (
	"bufio"
	"context"
	"fmt"

	"tutti/internal/frontend/web"
	"tutti/internal/lab/bench"
)

// host serves the live page for as long as the story lasts, and the stay after it.
func (s *story) host(ctx context.Context, g *bench.Guest) error {
	page, err := web.Start(g.Client(), 0)
	if err != nil {
		return err
	}
	defer page.Close()
	fmt.Fprintf(s.out, "\nWatch it live at %s\n", page.URL)
	if s.stay == nil {
		fmt.Fprintln(s.out, "To open that page and have time to look around, run `tutti demo --web`.")
		return s.play(ctx, g)
	}
	if err := page.Open(); err != nil {
		fmt.Fprintln(s.out, err)
	}
	if err := s.play(ctx, g); err != nil {
		return err
	}
	fmt.Fprintln(s.out, "\nThe site goes on for up to five minutes. Press Enter to stop it and see the audit.")
	ctx, leave := context.WithCancel(ctx)
	go func() {
		defer leave()
		bufio.NewScanner(s.stay).Scan()
	}()
	<-ctx.Done()
	return nil
}
