package slurmcli

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"tutti/internal/scheduling/bridge"
)

// A pulse is a held job of root's. Where root may have none it is triggers that do nothing, and whose arguments are its
// deadline and its signature. A user's job would not do, since its owner could then stop or forge it.

// isTrigger reports whether a job only stands for such a pulse.
func isTrigger(j *bridge.Job) bool { return j.Label == bridge.Pulse && j.ID == 0 }

// beat gives the pulse, which may be nil, a new deadline.
func (c *Client) beat(config *config, pulse *bridge.Job, deadline string) (err error) {
	switch {
	case pulse != nil && !isTrigger(pulse): // A reaper goes by that for as long as it is there.
		err = c.update(pulse, "Comment="+deadline)
	case config.barsRoot:
		if err = c.addToPulse(deadline); err == nil {
			err = c.clearTriggers(c.pulseCommand(), func(word string) bool { return word != deadline && word != signature })
		}
	default:
		_, err = c.submit(c.held(config, bridge.Pulse, "--comment="+deadline))
		c.noteRootsFate(err)
	}
	return err
}

// noteRootsFate has the bridge do without root's jobs, once the controller has refused one for whatever reason.
func (c *Client) noteRootsFate(err error) {
	if isRefused(err) && !c.isOperator() {
		c.refusesRoot.Store(true)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.config = nil
	}
}

func (c *Client) sign(pulse *bridge.Job) error {
	if isTrigger(pulse) {
		return c.addToPulse(signature)
	}
	return c.update(pulse, "AdminComment="+signature)
}

func (c *Client) pulseCommand() string { return "/bin/true " + c.prefix + bridge.Pulse + " " }

func (c *Client) addToPulse(word string) error {
	if err := c.trigger(c.pulseCommand()+word, "--primary_database_failure", "--flags=PERM"); !isDuplicate(err) {
		return err
	}
	return nil
}

// readTriggers returns the numbers of those whose programs begin alike, by the words that follow.
func (c *Client) readTriggers(program string) (map[string]string, error) {
	output, err := c.strigger("--get", "--noheader")
	words := map[string]string{}
	for line := range strings.Lines(output) {
		if columns, word, found := strings.Cut(line, program); found {
			words[strings.TrimSpace(word)], _, _ = strings.Cut(strings.TrimSpace(columns), " ")
		}
	}
	return words, err
}

func (c *Client) clearTriggers(program string, unwanted func(word string) bool) error {
	words, err := c.readTriggers(program)
	for word, number := range words {
		if unwanted(word) {
			_, failure := c.strigger("--clear", "--id="+number)
			err = errors.Join(err, failure)
		}
	}
	return err
}

// addTriggerPulse adds one that is made of triggers, if there is one.
func (c *Client) addTriggerPulse(found *leftovers) error {
	words, err := c.readTriggers(c.pulseCommand())
	if len(words) == 0 {
		return err
	}
	found.pulse = &bridge.Job{Label: bridge.Pulse, Signed: words[signature] != ""}
	found.jobs = append(found.jobs, *found.pulse)
	for word := range words {
		if seconds, err := strconv.ParseInt(word, 10, 64); err == nil && time.Unix(seconds, 0).After(found.deadline) {
			found.deadline = time.Unix(seconds, 0)
		}
	}
	return nil
}
