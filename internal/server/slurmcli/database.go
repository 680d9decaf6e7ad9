package slurmcli

import (
	"context"
	"strings"
	"time"
)

// Slurm goes on starting jobs while its database hangs, so the bridge must too. It waits for an answer
// for databasePatience, or for refreshPatience if it has an older one.
const databasePatience, refreshPatience = 3 * time.Second, 500 * time.Millisecond

// A listing is one that the database is asked for again and again.
type listing struct {
	text   string
	asking bool
}

func sacctmgr(timeout time.Duration, table string, fields ...string) Command {
	return Command{Name: "sacctmgr", Args: []string{"--noheader", "--parsable2", "show", table, "format=" + strings.Join(fields, ",")}, Timeout: timeout}
}

// listQOSes returns the database's latest answer, or "". One that comes too late serves the next call.
func (c *Client) listQOSes(fields ...string) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	stored, known := c.listings.LoadOrStore(strings.Join(fields, ","), &listing{})
	l, patience := stored.(*listing), databasePatience
	if l.asking {
		return l.text
	} else if known {
		patience = refreshPatience
	}
	waiting, answered := context.WithTimeout(context.Background(), patience)
	l.asking = true
	go func() {
		defer answered()
		text, err := c.run(sacctmgr(commandTimeout, "qos", fields...))
		c.mu.Lock()
		defer c.mu.Unlock()
		if l.asking = false; err == nil {
			l.text = text
		}
	}()
	c.mu.Unlock()
	<-waiting.Done()
	c.mu.Lock()
	return l.text
}
