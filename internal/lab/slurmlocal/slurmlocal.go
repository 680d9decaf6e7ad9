// Package slurmlocal runs a real Slurm cluster on loopback, for the demo and for tests. Its
// scheduling settings are Slurm's defaults. It needs root, and Slurm's and MUNGE's programs.
package slurmlocal

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Where Debian puts Slurm's commands and daemons.
const (
	Commands = "/usr/bin"
	daemons  = "/usr/sbin"
)

// SharedNodes is a setting that also gives each node four cores, for small jobs to share.
const SharedNodes = "SelectTypeParameters=CR_Core"

// CloudNode is a setting that also adds one more node, which is in the cloud and powered down until it is woken.
const CloudNode = "SuspendTime=3600"

// Controller names the controller among a cluster's daemons. The others have their nodes' names.
const Controller = "slurmctld"

const (
	startTimeout = 90 * time.Second
	poll         = 50 * time.Millisecond
	// Its ports lie above those that sites, jobs and, by default, outgoing connections take.
	firstPort, lastPort = 61000, 65000
)

// A Cluster has nodes named after it, from 1. It is for one goroutine, but for Run.
type Cluster struct {
	Name string
	// Conf is the path of its slurm.conf.
	Conf    string
	dir     string
	hosts   Hosts
	running map[string]*exec.Cmd
}

// Hosts gives each of a cluster's daemons a network of its own. It returns the daemon's address,
// and the beginning of a command that runs a program there.
type Hosts func(daemon string) (address string, enter []string)

// Check says what this machine lacks for running a cluster.
func Check() error {
	for _, program := range []string{daemons + "/munged", daemons + "/slurmctld", daemons + "/slurmd", Commands + "/sbatch"} {
		if _, err := os.Stat(program); err != nil {
			return fmt.Errorf("%s is missing: on Debian, install slurm-wlm and munge", program)
		}
	}
	if os.Geteuid() != 0 {
		return errors.New("only root can run Slurm's daemons")
	}
	return nil
}

// Version returns the year and month of this machine's Slurm, as in "24.11", or "" if it has none.
func Version() string {
	output, _ := exec.Command(filepath.Join(daemons, "slurmd"), "-V").Output() // Check says what is missing.
	return regexp.MustCompile(`\d\d\.\d\d`).FindString(string(output))
}

// Start starts a cluster in a folder of its own, and waits for its nodes. Each setting is a
// line for slurm.conf.
func Start(ctx context.Context, name string, nodes int, settings ...string) (*Cluster, error) {
	loopback := func(string) (string, []string) { return "127.0.0.1", nil }
	return StartOn(ctx, loopback, name, nodes, append(settings, "CommunicationParameters=NoInAddrAny,NoCtldInAddrAny")...)
}

// StartOn is Start for daemons that are to be cut off from each other.
func StartOn(ctx context.Context, hosts Hosts, name string, nodes int, settings ...string) (_ *Cluster, err error) {
	dir, err := os.MkdirTemp("", "tutti-slurm-")
	if err != nil {
		return nil, err
	}
	c := &Cluster{Name: name, Conf: filepath.Join(dir, "slurm.conf"), dir: dir, hosts: hosts, running: map[string]*exec.Cmd{}}
	defer func() {
		if err != nil {
			log, _ := os.ReadFile(c.path("log")) // There may be none yet.
			err = errors.Join(fmt.Errorf("the Slurm cluster %s did not start: %w\n%s", name, err, log[max(0, len(log)-2000):]), c.Stop())
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := c.configure(nodes, settings); err != nil {
		return nil, err
	}
	err = c.spawn("munged", nil, "munged", "--foreground", "--key-file="+c.path("key"), "--socket="+c.path("munge"),
		"--pid-file="+c.path("munged.pid"), "--seed-file="+c.path("seed"))
	if err != nil {
		return nil, err
	}
	if err := await(ctx, func() bool { _, err := os.Stat(c.path("munge")); return err == nil }); err != nil {
		return nil, err
	}
	if slices.Contains(settings, Accounting) {
		if err := c.startAccounting(ctx); err != nil {
			return nil, err
		}
	}
	if slices.Contains(settings, LoginNode) {
		if err := c.makeAccount(); err != nil {
			return nil, err
		} else if err := c.startLogin(ctx); err != nil {
			return nil, err
		}
	}
	err = c.Revive(Controller)
	for n := 1; n <= nodes && err == nil; n++ {
		err = c.Revive(fmt.Sprint(name, n))
	}
	if err != nil {
		return nil, err
	}
	return c, await(ctx, func() bool {
		states, _ := c.Run("sinfo", "--noheader", "--Node", "--format=%t") // It fails until the controller listens.
		return strings.Count(states, "idle\n") >= nodes
	})
}

func await(ctx context.Context, done func() bool) error {
	for !done() {
		if err := ctx.Err(); err != nil {
			return err
		}
		time.Sleep(poll)
	}
	return nil
}

func (c *Cluster) path(name string) string { return filepath.Join(c.dir, name) }

func (c *Cluster) configure(nodes int, settings []string) error {
	port := freePorts(nodes + 2)
	controller, _ := c.hosts(Controller)
	addresses := make([]string, nodes)
	for n := range addresses {
		addresses[n], _ = c.hosts(fmt.Sprint(c.Name, n+1))
	}
	text := strings.NewReplacer("NAME", c.Name, "DIR", c.dir).Replace(fmt.Sprintf(`ClusterName=NAME
SlurmUser=root
SlurmctldHost=localhost(%s)
SlurmctldPort=%d
AuthInfo=socket=DIR/munge
StateSaveLocation=DIR/state
SlurmctldPidFile=DIR/slurmctld.pid
SlurmdPidFile=DIR/%%n.pid
SlurmdSpoolDir=DIR/spool-%%n
SlurmdParameters=config_overrides
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
ReturnToService=2
MailProg=/bin/true
NodeName=NAME[1-%d] NodeHostname=localhost NodeAddr=%s Port=[%d-%d] CPUs=1 RealMemory=100
PartitionName=batch Default=YES Nodes=ALL OverSubscribe=EXCLUSIVE MaxTime=24:00:00
`, controller, port, nodes, strings.Join(addresses, ","), port+1, port+nodes))
	// From version 24 slurmd wants control groups unless it is told otherwise, in words that 22 refuses.
	var cgroups string
	if Version() >= "24" {
		cgroups = "CgroupPlugin=disabled\n"
	}
	if slices.Contains(settings, SharedNodes) {
		text = strings.NewReplacer("CPUs=1", "CPUs=4", " OverSubscribe=EXCLUSIVE", "").Replace(text)
	}
	if slices.Contains(settings, CloudNode) {
		text += fmt.Sprintf("NodeName=%s%d NodeHostname=localhost NodeAddr=127.0.0.1 Port=%d CPUs=1 RealMemory=100 State=CLOUD\n", c.Name, nodes+1, port+nodes+1)
	}
	return errors.Join(
		os.WriteFile(c.path("cgroup.conf"), []byte(cgroups), 0o644),
		os.Chmod(c.dir, 0o755),
		os.WriteFile(c.Conf, []byte(text+strings.Join(settings, "\n")+"\n"), 0o644),
		os.WriteFile(c.path("key"), []byte(rand.Text()+rand.Text()), 0o600))
}

// portsTried keeps this process's clusters apart, even while a daemon of one is down.
var portsTried atomic.Int64

// freePorts returns the first of some consecutive ports that are free now.
func freePorts(count int) int {
	for {
		first := firstPort + (os.Getpid()*97+int(portsTried.Add(int64(count)))-count)%(lastPort-firstPort)
		var held []io.Closer
		for port := first; port < first+count; port++ {
			if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
				held = append(held, listener)
			}
		}
		for _, listener := range held {
			listener.Close()
		}
		if len(held) == count {
			return first
		}
	}
}

// mark is in the environment of every process of the cluster, its jobs' too.
func (c *Cluster) mark() string { return "SLURM_CONF=" + c.Conf }

func (c *Cluster) env() []string {
	return []string{c.mark(), "PATH=" + daemons + ":" + Commands + ":/bin"}
}

func (c *Cluster) spawn(name string, enter []string, program string, args ...string) error {
	log, err := os.OpenFile(c.path("log"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	words := slices.Concat(enter, []string{filepath.Join(daemons, program)}, args)
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Env, cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = c.env(), c.dir, log, log, &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	c.running[name] = cmd
	return nil
}

// Revive starts a daemon that is not running.
func (c *Cluster) Revive(name string) error {
	_, enter := c.hosts(name)
	if name == Controller {
		return c.spawn(name, enter, Controller, "-D")
	}
	return c.spawn(name, enter, "slurmd", "-D", "-N", name)
}

// Wake starts a node's daemon as if its machine had just booted.
func (c *Cluster) Wake(node string) error {
	return c.spawn(node, nil, "slurmd", "-D", "-b", "-N", node)
}

// Signal signals a daemon. After SIGKILL it waits for its end.
func (c *Cluster) Signal(name string, signal syscall.Signal) error {
	cmd := c.running[name]
	if cmd == nil {
		return fmt.Errorf("%s is not running", name)
	}
	err := cmd.Process.Signal(signal)
	if signal == syscall.SIGKILL {
		_ = cmd.Wait() // It says that it was killed.
		delete(c.running, name)
	}
	return err
}

// Run runs one of Slurm's commands on the cluster, and returns what it printed.
func (c *Cluster) Run(name string, args ...string) (string, error) {
	var complaint bytes.Buffer
	cmd := exec.Command(filepath.Join(Commands, name), args...)
	cmd.Env, cmd.Dir, cmd.Stderr = c.env(), "/", &complaint
	output, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", name, err, bytes.TrimSpace(complaint.Bytes()))
	}
	return string(output), err
}

// Stop kills the cluster's daemons and all that they have started, and removes its folder.
func (c *Cluster) Stop() error {
	if c.running[Login] != nil {
		_ = c.HangUp() // What follows reads the same list.
	}
	for name := range c.running {
		_ = c.Signal(name, syscall.SIGKILL) // It may have ended by itself.
	}
	for found := true; found; time.Sleep(poll) {
		all, err := procfs.AllProcs()
		if err != nil {
			return err
		}
		found = false
		for _, p := range all {
			// A step's daemon writes over its environment, but it works in the cluster's folder.
			env, _ := p.Environ()
			dir, _ := p.Cwd()
			if name, _ := p.Comm(); slices.Contains(env, c.mark()) || name == "slurmstepd" && strings.HasPrefix(dir+"/", c.dir+"/") {
				found = syscall.Kill(p.PID, syscall.SIGKILL) == nil || found
			}
		}
	}
	return os.RemoveAll(c.dir)
}

// SiteTable returns the cluster's part of a site file.
func (c *Cluster) SiteTable() string {
	return fmt.Sprintf("[[cluster]]\nname = %q\n[cluster.slurm]\nconf = %q\n", c.Name, c.Conf)
}

// Leftovers lists the reservations and unfinished jobs that bridges have in the cluster.
func (c *Cluster) Leftovers() (names []string, err error) {
	jobs, jobsErr := c.Run("squeue", "--noheader", "--format=%j")
	reservations, err := c.Run("scontrol", "--oneliner", "show", "reservation")
	for _, word := range strings.Fields(jobs + reservations) {
		if strings.HasPrefix(strings.TrimPrefix(word, "ReservationName="), "tutti-") {
			names = append(names, word)
		}
	}
	return names, errors.Join(jobsErr, err)
}
