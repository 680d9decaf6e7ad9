package folder

import (
	"math"
	"os"
	"path/filepath"
	"time"
)

// backedUpFile has the time at which a replica last heard of a whole backup.
const backedUpFile = "backed-up"

// NoteBackup records that a whole backup has just been written.
func (p Process) NoteBackup() error {
	return WritePrivate(filepath.Join(string(p), backedUpFile), []byte(time.Now().Format(time.RFC3339Nano)))
}

// BackupAge returns the seconds since then. It is infinite if no backup is known of.
func (p Process) BackupAge() float64 {
	text, _ := os.ReadFile(filepath.Join(string(p), backedUpFile)) // Without it, there is no time to parse.
	at, err := time.Parse(time.RFC3339Nano, string(text))
	if err != nil {
		return math.Inf(1)
	}
	return time.Since(at).Seconds()
}
