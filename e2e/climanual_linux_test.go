package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"qmesh/internal/api"
)

var (
	shellBlock = regexp.MustCompile("(?ms)^```sh\n(.*?)^```$")
	placeLine  = regexp.MustCompile(`(?m)^# on (.+)\n`)
)

// manualBlocks returns the shell blocks under one heading of a page.
func manualBlocks(t *testing.T, page, heading string) (blocks []string) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("..", page))
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(text), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range shellBlock.FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	if len(blocks) == 0 {
		t.Fatalf("%s has no commands under %q", page, heading)
	}
	return blocks
}

// A deployment is a set of machines on which to type the manual's commands. Each
// has its own network, host name and /var/lib. They share one working directory,
// which stands for mailing files and carrying them about.
type deployment struct {
	t        *testing.T
	dir      string
	env      []string
	lan      *exec.Cmd
	machines map[string]*exec.Cmd
}

// The manual's gateways have these addresses, and other machines any free one.
var gatewayAddresses = map[string]int{"clinic-a-gateway": 10, "clinic-b-gateway": 20, "clinic-c-gateway": 30, "clinic-d-gateway": 40}

// systemctl stands in for the service manager, and runs the unit's own command.
const systemctl = `#!/bin/sh
running() { [ -e /var/lib/pid ] && grep -qs qmesh "/proc/$(cat /var/lib/pid)/cmdline"; }
if [ "$1" != start ] && running; then
	kill "$(cat /var/lib/pid)"
	while running; do sleep 0.02; done
fi
if [ "$1" != stop ] && ! running; then
	%s </dev/null >>"$WORK/$(hostname).log" 2>&1 &
	echo $! >/var/lib/pid
fi
`

func newDeployment(t *testing.T) *deployment {
	if _, err := os.Stat("/dev/net/tun"); err != nil || os.Geteuid() != 0 {
		t.Skip("needs root and TUN")
	}
	t.Parallel()
	bin := filepath.Dir(buildQmesh(t))
	start := shell(t, "..", `sed -n 's#^ExecStart=/usr/bin/##p' packaging/deb/qmesh.service`)
	for name, text := range map[string]string{"sudo": "#!/bin/sh\nexec \"$@\"\n", "systemctl": fmt.Sprintf(systemctl, strings.TrimSpace(start))} {
		shell(t, bin, `printf %s "$TEXT" >`+name+"; chmod +x "+name, "TEXT="+text)
	}
	d := &deployment{t: t, dir: t.TempDir(), machines: map[string]*exec.Cmd{}}
	d.env = []string{"PATH=" + bin + ":" + os.Getenv("PATH"), "WORK=" + d.dir, "HOME=" + d.dir, "GOMAXPROCS=2"}
	d.lan = d.isolate(syscall.CLONE_NEWNET)
	shell(t, d.dir, fmt.Sprintf("nsenter -t %d -n ip link add lan up type bridge mcast_snooping 0", d.lan.Process.Pid))
	t.Cleanup(func() {
		if t.Failed() {
			out, _ := exec.CommandContext(context.Background(), "sh", "-c", `tail -n 15 "$0"/*.log`, d.dir).CombinedOutput()
			t.Logf("%s", out)
		}
	})
	return d
}

// isolate starts a process that holds new namespaces until the test ends.
func (d *deployment) isolate(namespaces uintptr) *exec.Cmd {
	cmd := exec.CommandContext(d.t.Context(), "sleep", "600")
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: namespaces}
	if err := cmd.Start(); err != nil {
		d.t.Skipf("cannot make namespaces: %v", err)
	}
	d.t.Cleanup(func() { _ = cmd.Wait() }) // the context has killed it
	return cmd
}

// machine returns the process that holds a machine, which it builds on first use.
// That process is the machine's init, so all that runs there ends with it.
func (d *deployment) machine(name string) int {
	if d.machines[name] == nil {
		host := cmp.Or(gatewayAddresses[name], 100+len(d.machines))
		d.machines[name] = d.isolate(syscall.CLONE_NEWNET | syscall.CLONE_NEWNS | syscall.CLONE_NEWUTS | syscall.CLONE_NEWPID)
		shell(d.t, d.dir, fmt.Sprintf(`ip link add port%[3]d netns %[1]d type veth peer eth0 netns %[2]d
			nsenter -t %[1]d -n ip link set port%[3]d master lan up
			nsenter -t %[2]d -m -u -n -p sh -ec 'mount --make-rprivate /; mount -t proc proc /proc
				mount -t tmpfs none /var/lib; mount -t tmpfs none /run; hostname %[4]s
				ip link set lo up; ip link set eth0 up; ip addr add 192.0.2.%[3]d/24 dev eth0'`,
			d.lan.Process.Pid, d.machines[name].Process.Pid, host, name))
	}
	return d.machines[name].Process.Pid
}

// try runs a script on a machine. It answers "y" to every question, which
// serves as a passphrase too.
func (d *deployment) try(machine, script string) (string, error) {
	cmd := exec.CommandContext(d.t.Context(), "nsenter", "-t", fmt.Sprint(d.machine(machine)), "-m", "-u", "-n", "-p", "sh", "-ec", `cd "$WORK"; `+script)
	cmd.Env, cmd.Stdin = d.env, strings.NewReader(strings.Repeat("y\n", 50))
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (d *deployment) on(machine, script string) string {
	d.t.Helper()
	out, err := d.try(machine, script)
	if d.t.Logf("on %s:\n%s\n%s", machine, script, out); err != nil {
		d.t.Fatal(err)
	}
	return out
}

// follow types blocks from the manual, each part where its "# on" line says.
// It pauses between the parts, as a person would.
func (d *deployment) follow(blocks ...string) (out string) {
	d.t.Helper()
	for _, block := range blocks {
		scripts := placeLine.Split(block, -1)
		if scripts[0] != "" {
			d.t.Fatalf("this doesn't say where to run it:\n%s", block)
		}
		for i, place := range placeLine.FindAllStringSubmatch(block, -1) {
			for _, machine := range regexp.MustCompile(`clinic-[a-z0-9-]+`).FindAllString(place[1], -1) {
				out += d.on(machine, scripts[i+1])
			}
			time.Sleep(time.Second)
		}
	}
	return out
}

func (d *deployment) await(what string, done func() bool) {
	d.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			d.t.Fatalf("timed out waiting until %s", what)
		}
	}
}

func (d *deployment) status(machine string) (s api.Status) {
	d.t.Helper()
	out, err := d.try(machine, "qmesh status --json")
	if err = cmp.Or(err, json.Unmarshal([]byte(out), &s)); err != nil {
		d.t.Fatalf("%s: %v: %s", machine, err, out)
	}
	return s
}

func (d *deployment) awaitStatus(machine, what string, want func(api.Status) bool) {
	d.t.Helper()
	d.await(machine+" "+what, func() bool { return want(d.status(machine)) })
}

// reaches uses the machine's own ping, through the TUN interface.
func (d *deployment) reaches(from, to string) bool {
	_, err := d.try(from, "ping -c 1 -W 1 "+d.status(to).Address.String())
	return err == nil
}

func (d *deployment) awaitReach(from, to string) {
	d.t.Helper()
	d.await(from+" reaches "+to, func() bool { return d.reaches(from, to) })
}

// uplink plugs a machine in, or with "down" unplugs it.
func (d *deployment) uplink(machine, state string) { d.on(machine, "ip link set eth0 "+state) }
