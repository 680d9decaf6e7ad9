package login

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/libp2p/go-yamux/v5"

	"tutti/internal/scheduling/pilot"
	"tutti/internal/scripts/step"
	"tutti/internal/scripts/watchdog"
	"tutti/internal/server/slurmcli"
	"tutti/internal/upkeep/folder"
)

// The roles that follow [Word].
const serveWord, reapWord = "serve", "reap"

// publishPeriod is how often the address file is written.
const publishPeriod = 3 * time.Second

// Main is the program's verb on a login node. Its arguments come from this package.
func Main(args []string) error {
	switch {
	case len(args) == 2 && args[0] == serveWord:
		return serve(args[1])
	case len(args) == 2 && args[0] == reapWord:
		return reap(args[1])
	}
	return errors.New("only a bridge starts this")
}

// A server is the login node's end of a [Link].
type server struct {
	session *yamux.Session
	pacer   *pacer
	slurm   *slurmcli.Client
	host    *watchdog.Host
	account slurmcli.Account
	// addresses lead to each of the bridge's replicas.
	addresses []string
	// reaper sees the end of this process as that of its input.
	reaper io.Closer
}

// serve returns when the connection on standard input and output has ended.
func serve(dir string) error {
	fmt.Printf("\n%s\n", readyMark)
	conn, inside := net.Pipe()
	go step.Splice(os.Stdout, os.Stdin, inside)
	s := &server{}
	s.session, _ = yamux.Server(conn, sessionConfig(), nil) // The configuration is sound.
	s.pacer = newPacer(s.session)
	for first := true; ; first = false {
		stream, err := s.session.AcceptStream()
		if err != nil {
			return nil //nolint:nilerr // That is how it ends.
		}
		if !first {
			go reply(s.pacer.pace(stream), s.answer)
			continue
		}
		reply(stream, func(r request) answer {
			err := s.open(r.Hello, dir)
			return answer{Account: s.account, Trouble: textOf(err)}
		})
	}
}

func reply(stream net.Conn, answer func(request) answer) {
	defer stream.Close()
	if r := (request{}); gob.NewDecoder(stream).Decode(&r) == nil {
		_ = gob.NewEncoder(stream).Encode(answer(r)) // The bridge can tell.
	}
}

func (s *server) answer(r request) answer {
	dir := filepath.Dir(s.account.AddressFile)
	switch {
	case r.Command != nil:
		return answer{Result: s.slurm.Run(*r.Command)}
	case r.Receipts:
		receipts, err := readReceipts(dir, s.slurm.Prefix())
		return answer{Receipts: receipts, Trouble: textOf(err)}
	case r.Remove != "":
		return answer{Trouble: textOf(os.Remove(filepath.Join(dir, r.Remove)))}
	}
	return s.actAsMachine(r)
}

func textOf(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

func readReceipts(dir, prefix string) (map[string]string, error) {
	entries, err := os.ReadDir(dir)
	receipts := map[string]string{}
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, prefix) && strings.HasSuffix(name, pilot.ReceiptSuffix) {
			text, failure := os.ReadFile(filepath.Join(dir, name))
			receipts[name], err = string(text), cmp.Or(err, failure)
		}
	}
	return receipts, err
}

// open says what keeps the login node from serving a bridge.
func (s *server) open(bridge *Bridge, dir string) (err error) {
	if os.Geteuid() == 0 {
		return errors.New(`its account is root, and rights = "user" is for a plain one`)
	}
	if s.slurm, err = slurmcli.ForLoginNode(bridge.Settings, bridge.Prefix); err != nil {
		return err
	}
	// A static program cannot ask a directory service itself.
	name, nameErr := exec.Command("id", "-un").Output()
	program, programErr := os.Executable()
	if err := errors.Join(nameErr, programErr); err != nil {
		return err
	}
	s.account = slurmcli.Account{
		Name: strings.TrimSpace(string(name)), UID: os.Geteuid(), Partitions: slurmcli.ProfilesPartitions(),
		Commands: s.slurm.Commands, Program: program, AddressFile: filepath.Join(dir, bridge.Prefix+"addresses"),
	}
	if err := s.listen(bridge); err != nil {
		return err
	}
	if s.host, err = s.newHost(bridge); err != nil {
		return err
	}
	if err := s.publish(); err != nil {
		return err
	}
	go func() {
		for range time.Tick(publishPeriod) {
			if _, err := os.Stat(program); errors.Is(err, fs.ErrNotExist) {
				s.session.Close() // The user has emptied their cache. The next connection brings the program again.
			}
			_ = s.publish() // If the disk has filled up, the last one stands.
		}
	}()
	bridge.Settings = s.slurm.Slurm
	s.reaper, err = startReaper(bridge, s.account.AddressFile)
	return err
}

// listen opens a port for each replica. Any will do, since pilots read them from a file.
func (s *server) listen(bridge *Bridge) (err error) {
	given := bridge.Settings.Login.Address
	host := given
	if given == "" {
		if host, err = os.Hostname(); err != nil {
			return err
		}
	}
	for replica := range bridge.Addresses {
		listener, err := net.Listen("tcp", net.JoinHostPort(given, "0"))
		if err != nil {
			return err
		}
		s.addresses = append(s.addresses, net.JoinHostPort(host, fmt.Sprint(listener.Addr().(*net.TCPAddr).Port)))
		go s.takeCalls(listener, replica)
	}
	return nil
}

func (s *server) takeCalls(listener net.Listener, replica int) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			time.Sleep(firstPause) // It is out of files, and callers leave in time.
			continue
		}
		go func() {
			defer conn.Close()
			if stream, err := s.dial(context.Background(), replica); err == nil {
				step.Splice(conn, conn, stream)
			}
		}()
	}
}

// dial returns a connection to a replica's own port.
func (s *server) dial(ctx context.Context, replica int) (net.Conn, error) {
	stream, err := s.session.OpenStream(ctx)
	if err != nil {
		return nil, err
	}
	_, _ = stream.Write([]byte{byte(replica)}) // Reading fails too.
	return s.pacer.pace(stream), nil
}

// publish writes the addresses on a line. The next line is new each time, and shows a reaper that the bridge is connected.
// If several replicas are, each one's addresses are as good as the others'.
func (s *server) publish() error {
	if err := os.MkdirAll(filepath.Dir(s.account.AddressFile), 0o700); err != nil {
		return err
	}
	return folder.WritePrivate(s.account.AddressFile, fmt.Appendf(nil, "%s\n%s\n", strings.Join(s.addresses, " "), rand.Text()))
}
