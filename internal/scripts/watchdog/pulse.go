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
	pulseFile  = "pulse"
	pulseEvery = time.Second
)

// A pulse is the watchdog's side. If its file cannot be written, the script is only charged less exactly.
type pulse struct {
	file *os.File
	due  core.Time
}

func newPulse(f folder) *pulse {
	file, _ := os.OpenFile(f.path(pulseFile), os.O_WRONLY|os.O_CREATE, 0o600)
	return &pulse{file: file}
}

func (p *pulse) beat() {
	if now := Now(); now >= p.due {
		p.due = now.Add(pulseEvery)
		_, _ = p.file.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(now)), 0)
	}
}

// lastPulse returns when the folder's watchdog was last alive, or zero if that is not known.
func (f folder) lastPulse() core.Time {
	data, err := os.ReadFile(f.path(pulseFile))
	if err != nil || len(data) != 8 {
		return 0
	}
	return core.Time(binary.NativeEndian.Uint64(data))
}

// diedAt returns when a watchdog of this boot died. Unless its pulse has long stopped, that is now.
func (f folder) diedAt() core.Time {
	if last := f.lastPulse(); last != 0 && Now().Sub(last) > pulseEvery+2*longestNap {
		return last
	}
	return Now()
}
