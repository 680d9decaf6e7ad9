package slurm

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
)

// noteLife is how long the same command counts as a repeat of an unanswered one.
const noteLife = time.Hour

// Unanswered is a folder with an empty file, named by its key, for each time that
// one submission had an unknown outcome. Sbatch has no option for a key, and two
// equal submissions are otherwise meant to make two jobs.
type unanswered string

// unansweredFor returns "" if the user has no cache folder.
func unansweredFor(user string, args []string, spec *tuttiv1.JobSpec) unanswered {
	cache, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	// A begin time may be an offset from now, so its words stand for it.
	timeless := proto.CloneOf(spec)
	timeless.Begin = 0
	text, _ := proto.MarshalOptions{Deterministic: true}.Marshal(timeless) // Submit refuses what cannot be encoded
	digest := sha256.Sum256(fmt.Appendf(text, "%q %q", user, args))
	return unanswered(filepath.Join(cache, "tutti", "unanswered", fmt.Sprintf("%x", digest[:16])))
}

// take returns a recent key, or "". Of several processes, the one that removes a note has it.
func (u unanswered) take(now time.Time) string {
	notes, err := os.ReadDir(string(u))
	if err != nil {
		return ""
	}
	defer os.Remove(string(u)) // only if it is empty
	for _, note := range notes {
		info, err := note.Info()
		if err == nil && os.Remove(filepath.Join(string(u), note.Name())) == nil && now.Sub(info.ModTime()) < noteLife {
			return note.Name()
		}
	}
	return ""
}

func (u unanswered) leave(key string) error {
	if u == "" {
		return errors.ErrUnsupported
	}
	return errors.Join(os.MkdirAll(string(u), 0o700), os.WriteFile(filepath.Join(string(u), key), nil, 0o600))
}
