package sim

import (
	"fmt"
	"log/slog"
	"regexp"
	"strconv"
	"strings"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

func (s *Sim) logf(format string, args ...any) {
	if s.options.Log != nil {
		text := siteTimes.ReplaceAllStringFunc(fmt.Sprintf(format, args...), s.shortTime)
		fmt.Fprintf(s.options.Log, "%11.6f %s\n", s.Now(), strings.Join(strings.Fields(text), " "))
	}
}

// siteTimes matches times near the epoch, in nanoseconds or as the API gives them.
var siteTimes = regexp.MustCompile(`:(1(?:80|799)\d{15,16}|1\.(?:8|799)\d*e\+09)\b`)

// shortTime rewrites a match of siteTimes as seconds from the trace's zero.
func (s *Sim) shortTime(match string) string {
	t, err := strconv.ParseFloat(match[1:], 64)
	if err != nil {
		return match
	}
	if !strings.Contains(match, "e") {
		t /= 1e9
	}
	return fmt.Sprintf(":@%.4f", t-s.zero.Seconds())
}

func (s *Sim) logWitness(w *wire.Witness) {
	if s.options.Log == nil || w.Kind == wire.Witness_KIND_PASS {
		return
	}
	if text := w.String(); !s.logged[text] {
		s.logged[text] = true
		s.logf("witness %s", text)
	}
}

// logMessage tells of a message that a state machine receives.
func (s *Sim) logMessage(from core.Peer, to core.Addr, msg *wire.Message) {
	if s.options.Log != nil {
		s.logf("%s <- %s: %v", s.name(to), s.name(core.Addr{Peer: from}), msg)
	}
}

// name returns "parent", "basalt.2" for a replica, or "basalt.agent2".
func (s *Sim) name(addr core.Addr) string {
	group := s.site.GroupName(addr.Group)
	switch {
	case addr.Agent != 0:
		return fmt.Sprintf("%s.agent%d", group, addr.Agent)
	case addr.Replica != 0:
		return fmt.Sprintf("%s.%d", group, addr.Replica)
	}
	return group
}

// operatorLog returns a replica's logger, or nil if no one reads it.
func (l *life) operatorLog() *slog.Logger {
	if l.sim.options.Log == nil {
		return nil
	}
	dropTime := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
			return slog.Attr{}
		}
		return a
	}
	return slog.New(slog.NewTextHandler(logWriter{l}, &slog.HandlerOptions{ReplaceAttr: dropTime}))
}

type logWriter struct{ *life }

func (w logWriter) Write(line []byte) (int, error) {
	if w.alive() {
		w.sim.logf("%s: %s", w.actor.name, strings.TrimSpace(string(line)))
	}
	return len(line), nil
}
