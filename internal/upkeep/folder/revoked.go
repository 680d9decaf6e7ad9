package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tutti/internal/contract/pki"
)

// The authority keeps its revocations in the site's folder, and each process those
// that it has heard in its own.
const revokedFile = "revoked.json"

func readRevoked(dir string, into *pki.Revocations) error {
	path := filepath.Join(dir, revokedFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if _, err := into.MergeEncoded(text); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	return nil
}

// ReadRevoked merges what the process has saved, and the authority's own list if
// that is on this machine.
func (p Process) ReadRevoked(f Folder, into *pki.Revocations) error {
	return errors.Join(readRevoked(string(p), into), readRevoked(string(f), into))
}

// HasRevoked reports whether ReadRevoked has anything to read.
func (p Process) HasRevoked(f Folder) bool {
	return exists(filepath.Join(string(p), revokedFile)) || exists(f.join(revokedFile))
}

// ReadRevoked merges the authority's list, if that is on this machine.
func (f Folder) ReadRevoked(into *pki.Revocations) error { return readRevoked(string(f), into) }

// ReadHeard merges what the folder's processes have heard, as far as that can still be read.
func (f Folder) ReadHeard(into *pki.Revocations) {
	processes, _ := f.Processes() // A restore is for when disks are lost.
	for _, p := range processes {
		_ = readRevoked(string(p), into)
	}
}

// SaveRevoked saves what the process has heard.
func (p Process) SaveRevoked(r *pki.Revocations) error {
	return WritePrivate(filepath.Join(string(p), revokedFile), r.Encode())
}

// SaveRevoked saves the authority's list, in a folder that the caller has locked. It
// renews the creator's credential, if that is on the list.
func (f Folder) SaveRevoked(authority *pki.Authority) error {
	if err := WritePrivate(f.join(revokedFile), authority.Revoked.Encode()); err != nil {
		return err
	}
	if revoked(f.Credential(), authority) {
		return f.renewCreator(authority)
	}
	return nil
}

func revoked(path string, authority *pki.Authority) bool {
	credential, err := pki.Load(path)
	return err == nil && authority.Revoked.Check(credential.Identity) != nil
}

// Revoked reports whether the credential in the process's folder has been revoked.
func (p Process) Revoked(authority *pki.Authority) bool { return revoked(p.Credential(), authority) }
