package paths

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// passOnlyTLS makes a site's router drop everything but TLS to port 443 of one server.
// It returns a count of the connections that it has cut for not being TLS.
func passOnlyTLS(t *testing.T, s *rig.NATSite, server string) *atomic.Int32 {
	s.Router.Run("nft", `table ip inspect {
		chain divert { type nat hook prerouting priority -100; iif eth1 tcp dport 443 redirect to :8443; }
		chain rest { type filter hook forward priority 0; policy drop; }
	}`)
	listener, err := ns.Inside(s.Router, func() (net.Listener, error) { return net.Listen("tcp4", ":8443") })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	cut := new(atomic.Int32)
	inspect := func(to, from net.Conn, hello byte) {
		defer to.Close()
		defer from.Close()
		context.AfterFunc(t.Context(), func() { from.Close() })
		if !copyTLS(to, from, hello) {
			cut.Add(1)
		}
	}
	go func() {
		for inside, err := listener.Accept(); err == nil; inside, err = listener.Accept() {
			outside, err := s.Router.Dial("tcp4", server+":443", time.Second)
			if err != nil {
				inside.Close()
				continue
			}
			const clientHello, serverHello = 1, 2
			go inspect(outside, inside, clientHello)
			go inspect(inside, outside, serverHello)
		}
	}()
	return cut
}

// copyTLS passes on TLS records, the first of which must be a hello. It returns false at anything else.
func copyTLS(to io.Writer, from io.Reader, hello byte) bool {
	const header, changeCipher, handshake, data, longest = 5, 20, 22, 23, 1<<14 + 256
	record := make([]byte, header+longest)
	for first := true; ; first = false {
		if _, err := io.ReadFull(from, record[:header]); err != nil {
			return true
		}
		kind, version, size := record[0], binary.BigEndian.Uint16(record[1:]), int(binary.BigEndian.Uint16(record[3:]))
		if kind < changeCipher || kind > data || version < tls.VersionTLS10 || version > tls.VersionTLS12 || size == 0 || size > longest {
			return false
		}
		if _, err := io.ReadFull(from, record[header:header+size]); err != nil {
			return true
		}
		if first && (kind != handshake || record[header] != hello) {
			return false
		}
		if _, err := to.Write(record[:header+size]); err != nil {
			return true
		}
	}
}

func TestKernelFirewallThatAllowsOnlyTLS(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1, "--endpoint", "tcp://10.0.0.1:443")
	hotel := rig.NewNATSite(t, m, "")
	cut := passOnlyTLS(t, hotel, "10.0.0.1")
	laptop, archive := hotel.Join("laptop"), m.Join("archive", "clinic")
	rig.KernelRoute(t, laptop, m.Gateway, "tcp 10.0.0.1:443")
	rig.KernelRoute(t, laptop, archive, "relayed by gateway")
	archive.Echo(":104")
	x := rig.StartTransfer(t, laptop.Host, archive.Addr+":104")
	x.Advances(t)
	if err := x.Stop(); err != nil {
		t.Error(err)
	}
	m.Forget(archive)
	m.Change("remove", "archive")
	rig.Lacks(t, laptop, "archive")
	if n := cut.Load(); n > 0 {
		t.Errorf("the firewall cut %d of the daemon's connections", n)
	}

	plain, err := laptop.Dial("tcp4", "10.0.0.1:443", time.Second)
	if err != nil {
		t.Fatal(err)
	}
	defer plain.Close()
	_, _ = io.WriteString(plain, "GET / HTTP/1.0\r\n\r\n")
	ns.Eventually(t, "the firewall to cut plain text", func() error {
		if cut.Load() == 0 {
			return io.ErrNoProgress
		}
		return nil
	})
}
