package client_test

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
)

// This submits a workflow to the site that `tutti up` started, and waits for it.
func Example() {
	c, err := client.Open("")
	if err != nil {
		fmt.Println(err)
		return
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	job, err := c.Submit(ctx, &tuttiv1.JobSpec{
		Name:  "climate",
		Limit: 600,
		Pieces: []*tuttiv1.Piece{
			{Cluster: "basalt", Nodes: 512, Script: &tuttiv1.Script{Text: "#!/bin/sh\necho air"}},
			{Cluster: "corvid", Nodes: 64, Gpus: 4, Script: &tuttiv1.Script{Text: "#!/bin/sh\necho sea"}},
		},
	})
	if failure, ok := errors.AsType[*client.Error](err); ok && errors.Is(err, client.ErrUnknown) {
		fmt.Println("it may be saved; submit it again with the key", failure.Key)
		return
	} else if err != nil {
		fmt.Println("it was not saved:", err)
		return
	}

	done, err := c.Wait(ctx, job.Id)
	if err != nil {
		fmt.Println(err)
		return
	}
	fmt.Println(done.Summary.State)
}
