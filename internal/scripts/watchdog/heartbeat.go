package watchdog

import (
	"encoding/binary"
	"os"
	"time"

	"tutti/internal/contract/core"
)

// A watchdog that is killed, or dies with its machine, records no end. So it keeps writing the
// time in a file, and its script is charged until the last that was written.
const (
	heartbeatFile  = "pulse"
	heartbeatEvery = time.Second
)

// A heartbeat is the watchdog's side. If its file cannot be written, the script is only charged less exactly.
type heartbeat struct {
	file *os.File
	due  core.Time
}

func newHeartbeat(f folder) *heartbeat {
	file, _ := os.OpenFile(f.path(heartbeatFile), os.O_WRONLY|os.O_CREATE, 0o600)
	return &heartbeat{file: file}
}

func (p *heartbeat) beat() {
	if now := Now(); now >= p.due {
		p.due = now.Add(heartbeatEvery)
		_, _ = p.file.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(now)), 0)
	}
}

// lastHeartbeat returns when the folder's watchdog was last alive, or zero if that is not known.
func (f folder) lastHeartbeat() core.Time {
	data, err := os.ReadFile(f.path(heartbeatFile))
	if err != nil || len(data) != 8 {
		return 0
	}
	return core.Time(binary.NativeEndian.Uint64(data))
}

// diedAt returns when a watchdog of this boot died. Unless its heartbeat has long stopped, that is now.
func (f folder) diedAt() core.Time {
	if last := f.lastHeartbeat(); last != 0 && Now().Sub(last) > heartbeatEvery+2*longestNap {
		return last
	}
	return Now()
}
