// Followers times how soon many readers of a running site's events hear of a job's end.
//
// Each reader has its own connections, and follows every job. Some others open a stream and never read it.
// It cancels held jobs one at a time, and measures from just before each cancel until the last reader has heard.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
)

const owner = "benchmark"

func main() {
	readers, stalled := flag.Int("readers", 2000, "how many follow"), flag.Int("stalled", 100, "how many stop reading")
	rounds, user := flag.Int("rounds", 30, "how many ends to time"), flag.String("user", "", "follow only this user's jobs, such as "+owner)
	flag.Parse()
	ctx, admin := context.Background(), must(client.Open(""))
	spec := &tuttiv1.JobSpec{User: owner, Limit: 60, Held: true, Pieces: []*tuttiv1.Piece{{Cluster: admin.ClusterNames()[0], Nodes: 1}}}

	var opened, heard sync.WaitGroup
	opening := make(chan struct{}, 32)
	follow := func(query client.EventQuery, stalls bool) {
		ready := sync.OnceFunc(func() { <-opening; opened.Done() })
		for event, err := range must(client.Open("")).Events(ctx, query) {
			if must(0, err); stalls || event.User == owner {
				ready()
			}
			if stalls {
				select {}
			} else if event.User == owner && event.Event == "cancelled" {
				heard.Done()
			}
		}
	}
	since := cursorBefore(ctx, admin, spec)
	for i := range *readers + *stalled {
		opening <- struct{}{}
		opened.Add(1)
		if i < *readers {
			go follow(client.EventQuery{Since: since, Follow: true, User: *user}, false)
		} else {
			go follow(client.EventQuery{Since: since, Follow: true}, true)
		}
	}
	opened.Wait()
	fmt.Println("all are following")
	time.Sleep(2 * time.Second)

	var took []time.Duration
	for range *rounds {
		job := must(admin.Submit(ctx, spec))
		time.Sleep(370 * time.Millisecond)
		heard.Add(*readers)
		began := time.Now()
		must(admin.Cancel(ctx, job.Id))
		heard.Wait()
		took = append(took, time.Since(began).Round(time.Millisecond))
	}
	slices.Sort(took)
	fmt.Printf("the last of %d readers heard after: median %v, worst %v\n", *readers, took[len(took)/2], took[len(took)-1])
}

// cursorBefore returns one after which a job of the owner's has been submitted, so that each reader shows when it has begun.
func cursorBefore(ctx context.Context, admin *client.Client, spec *tuttiv1.JobSpec) (cursor string) {
	first := must(admin.Submit(ctx, spec))
	must(admin.Submit(ctx, spec))
	for event, err := range admin.Events(ctx, client.EventQuery{User: owner}) {
		if must(0, err); event.Id == first.Id {
			cursor = event.Cursor
		}
	}
	return cursor
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
