package e2e

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
)

type eventLine struct {
	Cursor, Event string
	ID            uint64
}

func eventLines(t *testing.T, printed string) (lines []eventLine) {
	for text := range strings.Lines(printed) {
		lines = append(lines, eventLine{})
		check(t, json.Unmarshal([]byte(text), &lines[len(lines)-1]))
	}
	return lines
}

func TestAFollowerLosesAndRepeatsNoEventWhileLeadersDie(t *testing.T) {
	s, sh := newSite(t), newShell(t)
	const rounds, jobsInRound = 3, 4
	followed := make(chan []eventLine)
	go func() {
		var lines []eventLine
		ends := 0
		for event, err := range s.client.Events(s.ctx, client.EventQuery{Follow: true}) {
			if err != nil {
				t.Error(err)
				break
			}
			if lines = append(lines, eventLine{event.Cursor, event.Event, event.Id}); event.Event == "completed" {
				ends++
			}
			if ends == rounds*jobsInRound {
				break
			}
		}
		followed <- lines
	}()
	for _, group := range [rounds]int{parent, ash, parent} {
		for i := range jobsInRound {
			s.submit(s.spec(1, time.Minute, []string{"true", "true"}[:1+i%2]...))
		}
		check(t, s.kill(group, "leader")())
	}
	heard := <-followed

	events := func(args ...string) []eventLine {
		return eventLines(t, sh.run(0, append([]string{"events", "--json", "--dir", string(s.Folder)}, args...)...))
	}
	// Only each job's own events have an order.
	byJob := func(lines []eventLine) (words []string) {
		for _, line := range slices.SortedStableFunc(slices.Values(lines), func(a, b eventLine) int { return int(a.ID) - int(b.ID) }) {
			words = append(words, strconv.FormatUint(line.ID, 10)+" "+line.Event)
		}
		return words
	}
	if kept := events("--me"); !slices.Equal(byJob(heard), byJob(kept)) {
		t.Fatalf("the follower heard\n%v\nand the site has kept\n%v", byJob(heard), byJob(kept))
	}
	for i := len(heard) - 1; i >= 0; i -= 5 {
		if rest := events("--since", heard[i].Cursor); !slices.Equal(byJob(rest), byJob(heard[i+1:])) {
			t.Fatalf("after %v came\n%v\nand not\n%v", heard[i], byJob(rest), byJob(heard[i+1:]))
		}
	}
	if others := events("--user", "nobody"); len(others) > 0 {
		t.Errorf("a user with no jobs has the events %v", others)
	}
}

func TestWaitForAnyEndsWithTheFirstJob(t *testing.T) {
	s, sh := newSite(t), newShell(t)
	held := s.spec(1, time.Minute, "true")
	held.Held = true
	never, failing := s.submit(held), s.submit(s.spec(1, time.Minute, "sleep 1; exit 3", "sleep 50"))
	ids := []string{strconv.FormatUint(never.Id, 10), strconv.FormatUint(failing.Id, 10)}
	if said := sh.run(10, "wait", "--any", ids[0], ids[1], "--dir", string(s.Folder)); !strings.Contains(said, "Job "+ids[1]+": failed") {
		t.Errorf("it said %q", said)
	}
	s.await(never.Id, "the other job to wait on", inState(tuttiv1.State_STATE_PENDING))
}

func TestACursorFromBeforeARestoreIsRefused(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up("--site", writeFile(t, "site.toml", smallSite))
	sh.run(0, "submit", "-M", "ash", "--limit", "1m", "--command", "true", "--wait")
	before := eventLines(t, sh.run(0, "events", "--json"))
	sh.run(0, "backup", "backup.zip")
	sh.run(0, "down")
	sh.run(0, "restore", "backup.zip", "--dir", "restored")
	t.Cleanup(func() { sh.run(0, "down", "--dir", "restored") })
	sh.run(0, "up", "--dir", "restored")
	if said := sh.run(7, "events", "--since", before[0].Cursor, "--dir", "restored"); !strings.Contains(said, "from before a restore") {
		t.Errorf("it said %q", said)
	}
	if after := eventLines(t, sh.run(0, "events", "--json", "--dir", "restored")); len(after) != len(before) {
		t.Errorf("the backup had the events %v, and the site has %v", before, after)
	}
}
