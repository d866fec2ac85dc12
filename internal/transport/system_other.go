//go:build !linux

package transport

import (
	"context"
	"net"
	"net/netip"
	"syscall"
)

type platform struct{}

func (*systemSocket) tune() error { return nil }

func growBuffers(conn *net.UDPConn) {
	_, _ = conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer)
}

func (s *systemSocket) write(packets [][]byte, to netip.AddrPort) error {
	_, err := s.conns[0].WriteToUDPAddrPort(packets[0], to)
	return err
}

func (s *systemSocket) SendBatch(packets [][]byte, to netip.AddrPort) {
	for _, data := range packets {
		s.Send(data, to)
	}
}

func (*systemSocket) readControl(_ []byte, n int, _ netip.AddrPort) int { return n }

func limitUnsent(string, string, syscall.RawConn) error { return nil }

func awaitRoom(net.Conn) {}

func watchAddrs(ctx context.Context, moved func()) { pollAddrs(ctx, moved) }
