package rig

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	ns "qmesh/internal/proof/netnstest"
)

func Resolves(t *testing.T, h *ns.Host, want string, query ...string) {
	t.Helper()
	ns.Eventually(t, fmt.Sprint("dig ", query), func() error {
		got, err := h.Try(append([]string{"dig", "+short", "+tries=1", "+time=1"}, query...)...)
		if err == nil && got != want {
			return fmt.Errorf("got %q, want %q", got, want)
		}
		return err
	})
}

const openBus = `<busconfig><listen>unix:path=/run/dbus/system_bus_socket</listen><auth>EXTERNAL</auth>
<policy context="default"><allow user="*"/><allow own="*"/><allow send_destination="*"/><allow receive_sender="*"/></policy></busconfig>`

// unpacked is where .ci/run puts systemd-resolved and udev, which would take over the machine if they were installed.
var unpacked, _ = filepath.Abs("../../bin/debian")

func init() { os.Setenv("PATH", os.Getenv("PATH")+":"+unpacked+"/usr/bin:"+unpacked+"/bin") }

// SystemFile prefers the unpacked copy.
func SystemFile(name string) string {
	if _, err := os.Stat(unpacked + name); err == nil {
		return unpacked + name
	}
	return name
}

// StartResolved runs systemd-resolved with some settings.
func StartResolved(t *testing.T, h *ns.Host, settings string) {
	resolved := SystemFile("/lib/systemd/systemd-resolved")
	ns.Need(t, "dig", "dbus-daemon", "setpriv", "resolvectl", resolved)
	h.Run("cp", resolved, "/run/resolved") // where nobody can read it
	h.Shell("mkdir -p /run/dbus /run/systemd/resolve /run/systemd/resolved.conf.d; chown nobody /run/systemd/resolve")
	h.Run("cp", h.Write("resolved.conf", "[Resolve]\nFallbackDNS=\n"+settings), "/run/systemd/resolved.conf.d/test.conf")
	h.Write("resolv.conf", "nameserver 127.0.0.53\n")
	h.Start("dbus-daemon", "--nofork", "--config-file", h.Write("bus.conf", openBus))
	h.Shell("until [ -S /run/dbus/system_bus_socket ]; do sleep 0.05; done")
	const powers = "+net_bind_service,+net_raw,+setpcap" // as its unit grants
	h.Start("setpriv", "--reuid=nobody", "--inh-caps="+powers, "--ambient-caps="+powers, "--pdeathsig=keep", "/run/resolved")
	ns.Eventually(t, "resolvectl", func() error {
		_, err := h.Try("resolvectl", "dns")
		return err
	})
}
