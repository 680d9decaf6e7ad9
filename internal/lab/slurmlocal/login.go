package slurmlocal

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"
)

// LoginNode is a setting that also gives a cluster an sshd, and a home for [Researcher] that only the cluster can see.
// The machine's own accounts and configuration of ssh are left alone.
const LoginNode = "# It has a login node."

// Researcher is an account that every Debian has.
const Researcher = "games"

// Login names the sshd among a cluster's daemons.
const Login = "sshd"

var researchersEntry = regexp.MustCompile(`(?m)^(` + Researcher + `:[^:]*:\d+:\d+:[^:]*):.*$`)

// CheckLogin says what this machine lacks for running a login node.
func CheckLogin() error {
	for _, program := range []string{daemons + "/sshd", Commands + "/ssh"} {
		if _, err := os.Stat(program); err != nil {
			return fmt.Errorf("%s is missing: on Debian, install openssh-server and openssh-client", program)
		}
	}
	return Check()
}

// Home is the researcher's, as it is seen from outside the cluster.
func (c *Cluster) Home() string { return c.path("home/" + Researcher) }

// makeAccount has the cluster's daemons run with mounts of their own, in which the researcher has a shell and a home.
func (c *Cluster) makeAccount() error {
	accounts, err := os.ReadFile("/etc/passwd")
	err = errors.Join(err,
		os.WriteFile(c.path("passwd"), researchersEntry.ReplaceAll(accounts, []byte("$1:/home/"+Researcher+":/bin/sh")), 0o644),
		os.MkdirAll(c.Home(), 0o755),
		os.WriteFile(c.Home()+"/.profile", fmt.Appendf(nil, "echo Welcome to %s.\nexport %s\n", c.Name, c.mark()), 0o644),
		exec.Command("chown", "-R", Researcher, c.Home()).Run())
	const mounts = `mount --bind "$0/passwd" /etc/passwd && mount --bind "$0/home" /home && mount -t tmpfs -o mode=755 run /run && mkdir /run/sshd && exec "$@"`
	hosts := c.hosts
	c.hosts = func(daemon string) (string, []string) {
		address, enter := hosts(daemon)
		return address, slices.Concat(enter, []string{"unshare", "--mount", "sh", "-c", mounts, c.dir})
	}
	return err
}

func (c *Cluster) startLogin(ctx context.Context) error {
	for _, key := range []string{"host-key", "user-key"} {
		if output, err := exec.CommandContext(ctx, "ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", c.path(key)).CombinedOutput(); err != nil {
			return fmt.Errorf("ssh-keygen: %w: %s", err, output)
		}
	}
	host, enter := c.hosts(Login)
	port := fmt.Sprint(freePorts(1))
	hostKey, err := os.ReadFile(c.path("host-key.pub"))
	err = errors.Join(err,
		c.AllowLogins(true),
		os.WriteFile(c.path("known-hosts"), append([]byte(c.Name+" "), hostKey...), 0o600),
		os.WriteFile(c.SSHConfig(), fmt.Appendf(nil, "Host %s-login\nHostName %s\nPort %s\nUser %s\nIdentityFile %s\nIdentitiesOnly yes\nHostKeyAlias %s\nUserKnownHostsFile %s\nControlPath %s\n",
			c.Name, host, port, Researcher, c.path("user-key"), c.Name, c.path("known-hosts"), c.path("shared")), 0o600),
		os.WriteFile(c.path("sshd.conf"), fmt.Appendf(nil, "ListenAddress %s\nHostKey %s\nAuthorizedKeysFile %s\nPidFile none\nStrictModes no\nPasswordAuthentication no\nKbdInteractiveAuthentication no\nAllowUsers %s\nSetEnv %s\n",
			net.JoinHostPort(host, port), c.path("host-key"), c.path("allowed-keys"), Researcher, c.mark()), 0o600))
	if err == nil {
		err = c.spawn(Login, enter, "sshd", "-D", "-e", "-f", c.path("sshd.conf"))
	}
	if err != nil {
		return err
	}
	return await(ctx, func() bool {
		return exec.CommandContext(ctx, "ssh", "-F", c.SSHConfig(), c.Name+"-login", "true").Run() == nil
	})
}

// SSHConfig is the path of a configuration of ssh, in which the login node is the cluster's name and "-login".
func (c *Cluster) SSHConfig() string { return c.path("ssh.conf") }

// AllowLogins lets the researcher's key expire, or renews it. That does nothing to a connection that is up.
func (c *Cluster) AllowLogins(allowed bool) error {
	key, err := os.ReadFile(c.path("user-key.pub"))
	if !allowed {
		key = nil
	}
	return errors.Join(err, os.WriteFile(c.path("allowed-keys"), key, 0o644))
}

// HangUp ends every connection to the login node, by killing the processes that its sshd has for them.
func (c *Cluster) HangUp() error {
	all, err := procfs.AllProcs()
	children := map[int][]int{}
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && slices.Contains([]string{"sshd", "sshd-session"}, stat.Comm) {
			children[stat.PPID] = append(children[stat.PPID], p.PID)
		}
	}
	for doomed := children[c.running[Login].Process.Pid]; len(doomed) > 0; doomed = append(doomed[1:], children[doomed[0]]...) {
		_ = syscall.Kill(doomed[0], syscall.SIGKILL) // It may have ended with its parent.
	}
	return err
}

// LoginTable returns the cluster's part of a researcher's site file.
func (c *Cluster) LoginTable() string {
	address, _ := c.hosts(Login)
	return fmt.Sprintf("[[cluster]]\nname = %q\n[cluster.slurm]\nssh = \"%[1]s-login\"\nssh_config = %q\nlogin_address = %q\n", c.Name, c.SSHConfig(), address)
}
