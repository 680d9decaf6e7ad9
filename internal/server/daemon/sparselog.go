package daemon

import (
	"log/slog"
	"strings"
	"sync"
	"time"
)

// A sparseLog passes on one warning a second. Anyone who can reach a port can cause
// a failed handshake, and must not be able to fill the disk that way.
type sparseLog struct {
	log *slog.Logger

	mu      sync.Mutex
	last    time.Time
	skipped int
}

func (s *sparseLog) Write(line []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.last) < time.Second {
		s.skipped++
		return len(line), nil
	}
	s.log.Warn(strings.TrimSpace(string(line)), "skipped", s.skipped)
	s.last, s.skipped = time.Now(), 0
	return len(line), nil
}
