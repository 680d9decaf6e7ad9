package sim

import (
	"fmt"
	"log/slog"
	"strings"

	"tutti/internal/core"
	"tutti/internal/wire"
)

func (s *Sim) logf(format string, args ...any) {
	if s.options.Log != nil {
		fmt.Fprintf(s.options.Log, "%11.6f %s\n", s.Now(), fmt.Sprintf(format, args...))
	}
}

// logMessage tells of a message that a machine receives.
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
func (s *Sim) operatorLog(addr core.Addr) *slog.Logger {
	if s.options.Log == nil {
		return nil
	}
	dropTime := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
			return slog.Attr{}
		}
		return a
	}
	return slog.New(slog.NewTextHandler(logWriter{s, addr}, &slog.HandlerOptions{ReplaceAttr: dropTime}))
}

type logWriter struct {
	sim  *Sim
	addr core.Addr
}

func (w logWriter) Write(line []byte) (int, error) {
	w.sim.logf("%s: %s", w.sim.name(w.addr), strings.TrimSpace(string(line)))
	return len(line), nil
}
