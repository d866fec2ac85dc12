package rig

import (
	"encoding/csv"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"qmesh/internal/proof/lab/labtest"
	ns "qmesh/internal/proof/netnstest"
)

// LogRows returns the rows of a device's CSV whose action has some text, by the names of their columns.
func LogRows(t *testing.T, l *labtest.Lab, at, text string) (rows []map[string]string) {
	t.Helper()
	all, err := csv.NewReader(strings.NewReader(l.Run(at, "log", "--csv"))).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	for _, cells := range all[1:] {
		row := map[string]string{}
		for i, name := range all[0] {
			row[name] = cells[i]
		}
		if strings.Contains(row["action"], text) {
			rows = append(rows, row)
		}
	}
	return rows
}

// AdmitPlugged has a device admitted once it is plugged in. Options go to `qmesh join`.
func AdmitPlugged(m *ns.Mesh, d *ns.Device, options ...string) {
	request := d.Qmesh(append([]string{"join", m.Gateway.Qmesh("invite"), "--name", d.Name}, options...)...)
	d.Up()
	m.Change("add", request, "--network", "clinic")
}

// SilentPair is IdlePair with no keepalives.
func SilentPair(t *testing.T, from, to *ns.Host, address string) [2]net.Conn {
	ends := IdlePair(t, from, to, address)
	for _, c := range ends {
		_ = c.(*net.TCPConn).SetKeepAlive(false)
	}
	return ends
}

// IdlePair opens a connection to a port of a host, and returns its ends once a byte has gone each way and been acknowledged.
func IdlePair(t *testing.T, from, to *ns.Host, address string) [2]net.Conn {
	t.Helper()
	return IdlePairAt(t, from, to, address, ":105")
}

func IdlePairAt(t *testing.T, from, to *ns.Host, address, port string) [2]net.Conn {
	t.Helper()
	l, err := ns.Inside(to, func() (net.Listener, error) { return net.Listen("tcp4", port) })
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	var ends [2]net.Conn
	ns.Eventually(t, "a connection", func() (err error) {
		ends[0], err = from.Dial("tcp", address+port, 10*time.Second)
		return err
	})
	if ends[1], err = l.Accept(); err != nil {
		t.Fatal(err)
	}
	for i, c := range ends {
		t.Cleanup(func() { c.Close() })
		_, _ = c.Write([]byte{0})
		if _, err := ends[1-i].Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range ends {
		ns.Eventually(t, "the connection to fall idle", func() error { return acknowledged(c) })
	}
	return ends
}

// acknowledged fails while an end has something to send again. That would draw a reset by itself, which a write might take before any read.
func acknowledged(c net.Conn) error {
	raw, err := c.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	var waiting int
	closed := raw.Control(func(fd uintptr) { waiting, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	if waiting > 0 {
		return fmt.Errorf("%s has %d bytes under way", c.LocalAddr(), waiting)
	}
	return errors.Join(closed, err)
}

func RunStockApp(t *testing.T, h *ns.Host, config string) (address string) {
	h.Start("wireguard-go", "-f", "wg0")
	return ScanCode(t, h, config)
}

// ScanCode configures the WireGuard that is starting on a host.
func ScanCode(t *testing.T, h *ns.Host, config string) (address string) {
	setting := func(key string) string { return regexp.MustCompile(key + ` = (.*)`).FindStringSubmatch(config)[1] }
	h.Write("wg0.conf", config+"\n")
	ns.Eventually(t, "wireguard-go", func() error {
		_, err := h.Try("bash", "-ec", "wg setconf wg0 <(wg-quick strip ./wg0.conf)")
		return err
	})
	h.Shell(fmt.Sprintf("ip addr add %s dev wg0; ip link set wg0 mtu %s up", setting("Address"), setting("MTU")))
	for _, allowed := range regexp.MustCompile(`AllowedIPs = (.*)`).FindAllStringSubmatch(config, -1) {
		for prefix := range strings.SplitSeq(allowed[1], ", ") {
			h.Run("ip", "route", "add", prefix, "dev", "wg0")
		}
	}
	return strings.TrimSuffix(setting("Address"), "/32")
}

func RoutedToMesh(t *testing.T, h *ns.Host, address string) {
	t.Helper()
	ns.Eventually(t, "the route", func() error {
		_, err := h.Try("sh", "-c", "ip route get "+address+" ipproto tcp dport 104 | grep qmesh0")
		return err
	})
}

func Firewall(h *ns.Host, hook, rule string) (undo func()) {
	h.Run("nft", fmt.Sprintf("table ip wall { chain c { type filter hook %s priority 0; %s; }; }", hook, rule))
	return func() { h.Run("nft", "delete table ip wall") }
}
