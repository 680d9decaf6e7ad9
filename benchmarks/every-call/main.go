// Every-call plays each call of the API at its largest, beside another user who has promised starts.
//
// The site has ten times Harrowgate's nodes and queue. The leader that takes the calls is killed halfway through each load.
// A pair of figures is from before that and after it. The other user's are the longest waits, in seconds: for an answer,
// and from a submission to its start. Elections leave out the one after the kill. A start that took over a second has its history below.
//
//	go build -o bin/ ./cmd/tutti && go run ./benchmarks/every-call -tutti bin/tutti -run Change
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"tutti/internal/lab/bench"
	"tutti/internal/lab/calls"
	"tutti/internal/server/launch"
	"tutti/internal/upkeep/admin"
)

func main() {
	o := bench.CallOptions{Size: calls.Largest}
	flag.StringVar(&o.Binary, "tutti", "bin/tutti", "the program")
	flag.StringVar(&o.Out, "out", "", "a folder in which to keep the logs, and the leaders' CPU profiles")
	flag.Float64Var(&o.Size.Scale, "scale", o.Size.Scale, "how many times Harrowgate's nodes")
	flag.IntVar(&o.Size.Queued, "queued", o.Size.Queued, "how many jobs of others wait")
	flag.IntVar(&o.Size.Arrays, "arrays", o.Size.Arrays, "how many arrays a large change names")
	flag.DurationVar(&o.Length, "for", 8*time.Second, "how long each load goes on")
	flag.BoolVar(&o.Spare, "no-kill", false, "kill no leader")
	pattern := flag.String("run", "", "play only the loads whose names match this pattern")
	flag.Parse()
	if err := run(o, *pattern); err != nil {
		log.Fatal(err)
	}
}

func run(o bench.CallOptions, pattern string) error {
	wanted, err := regexp.Compile(pattern)
	if err != nil {
		return err
	}
	o.Loads = slices.DeleteFunc(slices.Clone(calls.Loads), func(l calls.Load) bool { return !wanted.MatchString(l.Name()) })
	if o.Out == "" {
		if o.Out, err = os.MkdirTemp("", "every-call"); err != nil {
			return err
		}
		defer os.RemoveAll(o.Out)
	} else {
		o.Begun = func(l calls.Load, s *launch.Site) {
			var all sync.WaitGroup
			for group := range s.Config.Groups() {
				all.Go(func() {
					if err := profile(o, l, s, group); err != nil {
						log.Print(err)
					}
				})
			}
			all.Wait()
		}
	}
	if o.Binary, err = filepath.Abs(o.Binary); err != nil {
		return err
	}
	o.AgentsPerProcess = 20
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	const row = "%-17s %7v %7v %4v %9v %9v %5v %11v %11v %6v\n"
	fmt.Printf(row, "load", "served", "refused", "took", "batch", "elections", "MB", "answer", "start", "missed")
	return bench.PlayCalls(ctx, o, func(f bench.Figures) {
		pair := func(a, b time.Duration) string { return fmt.Sprintf("%.2f,%.2f", a.Seconds(), b.Seconds()) }
		fmt.Printf(row, f.Load.Name(), f.Answered, f.Refused, int(f.Took.Round(time.Second).Seconds()), fmt.Sprint(f.Batch, ",", f.BatchAfter), f.Elections, f.Memory>>20,
			pair(f.Before.Answer, f.After.Answer), pair(f.Before.Start, f.After.Start), fmt.Sprint(f.Missed, "/", f.Promised))
		if max(f.Before.Start, f.After.Start) > time.Second {
			fmt.Printf("  %.300s\n", f.Slowest)
		}
		if f.Refusal != nil {
			fmt.Printf("  %.130s\n", f.Refusal)
		}
	})
}

// profile takes that of a group's leader, up to the kill.
func profile(o bench.CallOptions, l calls.Load, s *launch.Site, group int) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	leader, err := s.Leader(ctx, group)
	if err != nil {
		return err
	}
	path := fmt.Sprint("/debug/pprof/profile?seconds=", max(1, int(o.Length.Seconds()/2)-1))
	body, err := admin.Caller{Credential: s.Admin}.Do(ctx, leader, path, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	name := strings.ReplaceAll(l.Name(), "/", "-") + "." + s.Config.GroupName(group) + ".prof"
	return os.WriteFile(filepath.Join(o.Out, name), data, 0o666)
}
