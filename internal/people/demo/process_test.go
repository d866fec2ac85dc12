package demo

import (
	"net"
	"net/netip"
	"path/filepath"
	"testing"
)

// A child holds every port that was reserved when it forked, for a while, so none may be by then.
func TestEveryPortIsFreedBeforeTheFirstDaemonStarts(t *testing.T) {
	c := &coop{Options: Options{Binary: filepath.Join(t.TempDir(), "missing")}}
	var ports []netip.AddrPort
	for range 3 {
		d := &device{dir: filepath.Join(t.TempDir(), "state")}
		port, err := d.reserve()
		if err != nil {
			t.Fatal(err)
		}
		c.devices, ports = append(c.devices, d), append(ports, port)
	}
	if c.admit(t.Context(), c.devices, 1) == nil {
		t.Fatal("a missing program started")
	}
	for _, port := range ports {
		conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(port))
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
	}
}
