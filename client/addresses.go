package client

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"tutti/internal/contract/pki"
)

// maxAddresses is far more than the file of the largest site takes.
const maxAddresses = 1 << 20

// An addressFile, beside a credential, keeps the addresses that schedulers have been given since that was issued. So the
// credential outlives every machine that it names. It is only a hint, since a replica still has to prove who it is.
type addressFile struct {
	// Credential names the one that it is for. One that takes its place may be from after a restore, or of another site.
	Credential string          `json:"credential"`
	Schedulers []pki.Scheduler `json:"schedulers"`
}

func (d *directory) credentialName() string {
	return d.credential.Revoked.Fingerprint() + " " + d.credential.Expires.UTC().String()
}

// recallAddresses reads that file, and has later changes saved in it.
func (d *directory) recallAddresses(credentialPath string) {
	dir, name := filepath.Split(credentialPath)
	d.addressPath = dir + "." + name + ".addresses"
	file, err := os.OpenFile(d.addressPath, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return
	}
	defer file.Close()
	var saved addressFile
	if json.NewDecoder(io.LimitReader(file, maxAddresses)).Decode(&saved) == nil && saved.Credential == d.credentialName() {
		d.follow(saved.Schedulers, false)
	}
}

// follow moves the schedulers that a directory has later addresses for, and reports whether there were any.
// One from a later restore may have earlier placements.
func (d *directory) follow(listed []pki.Scheduler, restored bool) (moved bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for group, s := range d.schedulers() {
		if group >= len(listed) || !s.isListedAs(listed[group]) {
			continue
		}
		if known := s.at.Load().placement; listed[group].Placement > known || restored && listed[group].Placement < known {
			s.moveTo(listed[group])
			moved = true
		}
	}
	return moved
}

func (d *directory) saveAddresses() {
	saved := addressFile{Credential: d.credentialName()}
	for _, s := range d.schedulers() {
		at := s.at.Load()
		saved.Schedulers = append(saved.Schedulers, pki.Scheduler{Name: s.name, Group: s.group, Since: s.since, Placement: at.placement, Addresses: at.addresses})
	}
	if text, err := json.Marshal(saved); err == nil && d.addressPath != "" {
		saveHint(d.addressPath, text)
	}
}

// saveHint replaces a file. It does nothing where the folder cannot be written, and each client then has to hear for itself.
func saveHint(path string, text []byte) {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path))
	if err != nil {
		return
	}
	defer os.Remove(file.Name())
	_, err = file.Write(text)
	if file.Close() == nil && err == nil {
		_ = os.Rename(file.Name(), path)
	}
}
