package udp_test

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"qmesh/internal/network/udp"
)

func listen(t testing.TB, ip string) (*udp.Conn, netip.AddrPort) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(ip)})
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	return udp.Wrap(conn), conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

func TestDatagramsArriveInOrderFromTheirSender(t *testing.T) {
	for _, ip := range []string{"127.0.0.1", "::1"} {
		t.Run(ip, func(t *testing.T) {
			sender, from := listen(t, ip)
			receiver, to := listen(t, ip)
			var datagrams []udp.Datagram
			for i := range 70 { // more than a reader's quiet reads
				datagrams = append(datagrams, udp.Datagram{Data: make([]byte, i), To: to})
			}
			if sent, err := sender.Send(datagrams...); sent != len(datagrams) || err != nil {
				t.Fatalf("sent %d: %v", sent, err)
			}
			reader := udp.NewReader(100)
			for i := range datagrams {
				if m, err := reader.Read(receiver); err != nil || len(m.Data) != i || m.From != from {
					t.Fatalf("datagram %d: %d bytes from %v: %v", i, len(m.Data), m.From, err)
				}
			}
		})
	}
}

func TestSendNamesTheDatagramThatFailed(t *testing.T) {
	conn, to := listen(t, "127.0.0.1")
	good, huge := udp.Datagram{Data: []byte{1}, To: to}, udp.Datagram{Data: make([]byte, 70_000), To: to}
	if sent, err := conn.Send(good, good, huge, good); sent != 2 || err == nil {
		t.Errorf("sent %d: %v", sent, err)
	}
}

func TestADeadlineOrACloseEndsARead(t *testing.T) {
	conn, to := listen(t, "127.0.0.1")
	reader := udp.NewReader(1)
	_ = conn.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := reader.Read(conn); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("at the deadline: %v", err)
	}
	_ = conn.SetReadDeadline(time.Time{})
	time.AfterFunc(time.Millisecond, func() { conn.Close() })
	if _, err := reader.Read(conn); !errors.Is(err, net.ErrClosed) {
		t.Errorf("at the close: %v", err)
	}
	if _, err := conn.Send(udp.Datagram{To: to}); !errors.Is(err, net.ErrClosed) {
		t.Errorf("sending after it: %v", err)
	}
}
