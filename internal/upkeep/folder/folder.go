// Package folder lays out a site's files, and makes them when a site is created.
//
//	site.toml                     the site file
//	roster.toml                   the numbers of its nodes, classes and agents
//	authority.pem                 the key that issues credentials
//	revoked.json                  the credentials that it has revoked
//	holders                       the users to whom it has issued some
//	credential.pem                the creator's credential, an admin's
//	clock-confirmed               the boot in which an admin vouched for the machine's clock
//	links/                        Slurm's commands, which agents put on scripts' PATH
//	processes/basalt-replica-1/   one folder for each process:
//	    credential.pem, revoked.json, salt, log, lock, data/, data.tally
//
// A machine that runs one process needs only site.toml, roster.toml and that process's folder.
package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
)

// A Folder is the absolute path of a site's folder.
type Folder string

// SiteFile returns the path of the site file.
func (f Folder) SiteFile() string { return f.join("site.toml") }

// Credential returns the path of the creator's credential.
func (f Folder) Credential() string { return f.join(pki.CredentialFile) }

// Links returns the folder in which agents keep Slurm's commands for scripts.
func (f Folder) Links() string { return f.join("links") }

func (f Folder) authority() string { return f.join("authority.pem") }

func (f Folder) processes() string { return f.join("processes") }

func (f Folder) join(name string) string { return filepath.Join(string(f), name) }

// Created reports whether a site was created in the folder.
func (f Folder) Created() bool {
	_, err := os.Stat(f.authority())
	return err == nil
}

// Process returns the folder of one process.
func (f Folder) Process(s *site.Site, a core.Addr) Process { return processIn(f.processes(), s, a) }

func processIn(dir string, s *site.Site, a core.Addr) Process {
	return Process(filepath.Join(dir, Name(s, a)))
}

// ErrNoSite is returned for a folder that has no processes.
var ErrNoSite = errors.New("there is no site")

// Processes lists the processes' folders that are there.
func (f Folder) Processes() ([]Process, error) {
	entries, err := os.ReadDir(f.processes())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s", ErrNoSite, f)
	}
	var all []Process
	for _, entry := range entries {
		// A process's folder may be a link to another disk.
		path := filepath.Join(f.processes(), entry.Name())
		if info, err := os.Stat(path); err == nil && info.IsDir() && entry.Name() != lostAndFound {
			all = append(all, Process(path))
		}
	}
	return all, err
}

// A Process is the path of one process's folder.
type Process string

// Name returns the process's name.
func (p Process) Name() string { return filepath.Base(string(p)) }

// IsAgent reports whether the process is an agent.
func (p Process) IsAgent() bool {
	return strings.HasSuffix(strings.TrimRight(string(p), "0123456789"), "-agent-")
}

// Credential returns the path of the process's credential.
func (p Process) Credential() string { return filepath.Join(string(p), pki.CredentialFile) }

// Log returns the path of the process's log.
func (p Process) Log() string { return filepath.Join(string(p), "log") }

// OpenLog opens the log for appending.
func (p Process) OpenLog() (*os.File, error) {
	return os.OpenFile(p.Log(), os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
}

// Arriving returns the path of a file that is there while an agent awaits nodes from another cluster.
func (p Process) Arriving() string { return filepath.Join(string(p), "arriving") }

// Data returns the folder of a replica's store, or of an agent's scripts.
func (p Process) Data() string { return filepath.Join(string(p), "data") }

// Programs returns the folder in which runs of the admin's programs are recorded.
func (p Process) Programs() string { return filepath.Join(string(p), "programs") }

// Name returns a process's name, such as basalt-replica-2 or corvid-agent-1.
func Name(s *site.Site, a core.Addr) string {
	if a.Agent != 0 {
		return fmt.Sprintf("%s-agent-%d", s.GroupName(a.Group), a.Agent)
	}
	return fmt.Sprintf("%s-replica-%d", s.GroupName(a.Group), a.Replica)
}

// Replicas lists a group's replicas.
func Replicas(s *site.Site, group int) []core.Addr {
	addrs := make([]core.Addr, len(s.Replicas(group)))
	for i := range addrs {
		addrs[i] = core.Addr{Peer: core.Peer{Group: group}, Replica: i + 1}
	}
	return addrs
}

// Agents lists a group's agents. The parent has none.
func Agents(s *site.Site, group int) []core.Addr {
	if group == core.ParentGroup {
		return nil
	}
	addrs := make([]core.Addr, len(s.Group(group).Agents))
	for i := range addrs {
		addrs[i] = core.Addr{Peer: core.Peer{Group: group, Agent: i + 1}}
	}
	return addrs
}

// Addrs lists every process of a site.
func Addrs(s *site.Site) []core.Addr {
	var addrs []core.Addr
	for group := range len(s.Clusters) + 1 {
		addrs = append(append(addrs, Replicas(s, group)...), Agents(s, group)...)
	}
	return addrs
}
