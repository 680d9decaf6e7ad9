package login

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/klauspost/compress/gzip"

	"tutti/internal/contract/site"
	"tutti/internal/text/term"
)

const (
	// loginPatience is how long ssh and the account's profile may take, and copyPatience the program.
	loginPatience, copyPatience = 2 * time.Minute, 30 * time.Minute
	// A profile may print anything, so the two lines that matter begin with these.
	lacksMark, readyMark = "tutti lacks its program for ", "tutti is ready"
	// mostChatter bounds what else is read.
	mostChatter = 1 << 20
	ownProgram  = "/proc/self/exe"
)

// machines has Go's names for what uname says.
var machines = map[string]string{"x86_64": "amd64", "aarch64": "arm64"}

// A shell is the account's, on its login node. It is read and written through one end of a pair of sockets.
type shell struct {
	net.Conn
	settings site.Slurm
	cmd      *exec.Cmd
	// complaint may be read once ended is closed.
	complaint tail
	ended     chan struct{}
}

// shellCommand reads the account's profile, which is what finds Slurm at most centres.
func shellCommand(ctx context.Context, login site.Login) *exec.Cmd {
	if login.SSH == "" {
		return exec.CommandContext(ctx, "bash", "-l", "-s")
	}
	// It joins a shared connection, but leaves starting one to its user.
	cmd := sshCommand(ctx, login, "-T", "-a", "-x", "-oControlMaster=no", "-oClearAllForwardings=yes", "-oRemoteCommand=none", "-oConnectTimeout=20")
	cmd.Args = append(cmd.Args, "bash", "-l", "-s")
	return cmd
}

// sshCommand returns one for which nobody is there to answer a prompt.
func sshCommand(ctx context.Context, login site.Login, options ...string) *exec.Cmd {
	if login.SSHConfig != "" {
		options = append(options, "-F", login.SSHConfig)
	}
	cmd := exec.CommandContext(ctx, "ssh", append(options, "-oBatchMode=yes", "--", login.SSH)...)
	cmd.Env, cmd.SysProcAttr = withAskpass(), &syscall.SysProcAttr{Setsid: true}
	return cmd
}

func startShell(ctx context.Context, settings site.Slurm) (*shell, error) {
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "login"), os.NewFile(uintptr(pair[1]), "login")
	defer ours.Close()
	defer theirs.Close()
	s := &shell{settings: settings, cmd: shellCommand(ctx, settings.Login), ended: make(chan struct{})}
	if s.Conn, err = net.FileConn(ours); err != nil {
		return nil, err
	}
	s.cmd.Dir, s.cmd.Stdin, s.cmd.Stdout, s.cmd.Stderr, s.cmd.WaitDelay = "/", theirs, theirs, &s.complaint, time.Second
	if err := s.cmd.Start(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	go func() {
		_ = s.cmd.Wait() // Its complaint says more.
		close(s.ended)
	}()
	return s, nil
}

// end gives the shell a moment to end by itself, and to say why.
func (s *shell) end() {
	s.Close()
	defer time.AfterFunc(time.Second, func() { _ = s.cmd.Process.Kill() }).Stop() // It may have just ended.
	<-s.ended
}

// blame ends the shell, and returns the last words of its complaint if those may be the cause of an error.
func (s *shell) blame(err error) error {
	s.end()
	lines := strings.Split(strings.TrimSpace(string(s.complaint)), "\n")
	if last := lines[len(lines)-1]; last != "" && (s.cmd.ProcessState.ExitCode() > 0 || s.wasRefused()) && !errors.Is(err, errOtherMachine) {
		return errors.New(printable(last))
	}
	return err
}

// wasRefused reports whether a shell that has ended had reached a server which did not let it in.
func (s *shell) wasRefused() bool { return refusal.Match(s.complaint) }

var refusal = regexp.MustCompile(promptMark + `|Permission denied \(|Too many authentication failures`)

func printable(text string) string {
	return term.Escape(fmt.Sprintf("%.400s", strings.ToValidUTF8(strings.TrimSpace(text), "?")))
}

// A tail keeps the last that is written to it.
type tail []byte

func (t *tail) Write(data []byte) (int, error) {
	*t = append(*t, data...)
	*t = (*t)[max(0, len(*t)-4096):]
	return len(data), nil
}

var errOtherMachine = errors.New("install the same version of tutti there, and give its path as program in the site file")

// runProgram returns once the shell has become Tutti's program, which it first sends if that is not there.
func (s *shell) runProgram() error {
	script, err := s.script()
	if err != nil {
		return err
	}
	_ = s.SetDeadline(time.Now().Add(loginPatience)) // It fails only once writing does.
	_, err = io.WriteString(s, script)
	for in := io.LimitReader(s, mostChatter); err == nil; {
		var line string
		if line, err = readLine(in); line == readyMark {
			return s.SetDeadline(time.Time{})
		} else if machine, lacks := strings.CutPrefix(line, lacksMark); lacks {
			err = s.sendProgram(machine)
		}
	}
	return fmt.Errorf("its shell did not start Tutti: %w", err)
}

// readLine reads no further than the line's end.
func readLine(in io.Reader) (string, error) {
	var line []byte
	for next := []byte{0}; ; line = append(line, next...) {
		if _, err := io.ReadFull(in, next); err != nil || next[0] == '\n' {
			return string(line), err
		}
	}
}

// script is one command, so the shell has read all of it before any part reads what follows. Each build has a
// folder of its own, since queued jobs name the one that submitted them. Nothing is run that another user could change.
func (s *shell) script() (string, error) {
	digest, err := ownDigest()
	return fmt.Sprintf(`{
folder=%s program=%s
folder=${folder:-$HOME/.cache/tutti} own=$folder/%.8x/tutti
private() { [ -n "$(find -L "$1" -maxdepth 0 -uid "$UID" ! -perm /022 2>/dev/null)" ]; }
whole() { [ -f "$1" ] && [ -x "$1" ] && private "$1" && [ "$(sha256sum <"$1")" = '%[3]x  -' ]; }
take() {
	[ -d "$1" ] || (umask 077; mkdir -p "$1/." && chmod 700 "$1") || exit 1
	private "$1" || { echo "another user could change $1: give the site file a folder that only you own and may write" >&2; exit 1; }
}
take "$folder"
if [ -z "$program" ] && take "${own%%/*}" && ! whole "$own"; then
	echo; echo "%s$(uname -m)"
	(umask 077; read -r size && head -c "$size" | gzip -d >"$own.$$" && chmod 700 "$own.$$" && whole "$own.$$" && mv -fT "$own.$$" "$own") ||
		{ rm -f "$own.$$"; exit 1; }
fi
exec "${program:-$own}" %s %s "$folder"
}
`, quoted(s.settings.Login.Folder), quoted(s.settings.Program), digest, lacksMark, Word, serveWord), err
}

func quoted(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

var ownDigest = sync.OnceValues(func() ([]byte, error) {
	hash := sha256.New()
	err := copyProgram(hash)
	return hash.Sum(nil), err
})

func copyProgram(to io.Writer) error {
	file, err := os.Open(ownProgram)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(to, file)
	return err
}

func (s *shell) sendProgram(machine string) error {
	if cmp.Or(machines[machine], machine) != runtime.GOARCH {
		return fmt.Errorf("it is a machine of the kind %s, and this program is for %s: %w", printable(machine), runtime.GOARCH, errOtherMachine)
	}
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	if err := errors.Join(copyProgram(packer), packer.Close(), s.SetDeadline(time.Now().Add(copyPatience))); err != nil {
		return err
	}
	_, err := io.Copy(s, io.MultiReader(strings.NewReader(fmt.Sprintln(packed.Len())), &packed))
	return err
}
