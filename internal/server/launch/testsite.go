package launch

import (
	"errors"
	"os"
	"path/filepath"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/wire"
	"tutti/internal/server/witness"
)

// IssueUser writes a new credential for a user, and returns its path.
func (s *Site) IssueUser(user string, admin bool) (string, error) {
	data, err := s.Authority.IssueUser(user, admin, pki.UserLife)
	if err != nil {
		return "", err
	}
	file, err := os.CreateTemp(string(s.Folder), "user-*.pem")
	if err != nil {
		return "", err
	}
	_, err = file.Write(data)
	return file.Name(), errors.Join(err, file.Close())
}

// Witnesses returns all that a test site's processes have witnessed so far, in
// no particular order. It works after Down too.
func (s *Site) Witnesses() ([]*wire.Witness, error) { return witness.ReadAll(s.witnessDir()) }

// BootTime returns what the witnesses add to the boot-time clock.
func (s *Site) BootTime() (core.Time, error) { return witness.OnlyBootTime(s.witnessDir()) }

func (s *Site) witnessDir() string { return filepath.Join(string(s.Folder), "witness") }
