//go:build !linux

package path

import (
	"context"
	"net/netip"
)

type platform struct{}

func (*systemSocket) tune(bool) error { return nil }

func (s *systemSocket) Send(packet []byte, to netip.AddrPort) {
	_, _ = s.conn.WriteToUDPAddrPort(packet, to) // a lost datagram
}

func (s *systemSocket) SendBatch(packets [][]byte, to netip.AddrPort) {
	for _, packet := range packets {
		s.Send(packet, to)
	}
}

func segmentSize(_ []byte, n int) int { return n }

func watchAddrs(ctx context.Context, moved func()) { pollAddrs(ctx, moved) }
