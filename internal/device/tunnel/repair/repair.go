// Package repair makes good a far path's losses before TCP sees them. TCP takes each loss for congestion,
// so over a satellite a loss of 1% holds it to half a Mbit/s.
//
// The sender of bulk data offers repairs in its echo probes (offer.go), and as an upload starts or on a lossy path keeps what it has sent for a moment (store.go).
// The receiver notices gaps in the session's counters, and asks for those messages again (gaps.go), unless it takes
// the loss for congestion (cause.go). That costs a round trip, so while losses are frequent it also asks for parity (parity.go),
// from which it rebuilds most of them at once (rebuild.go). Meanwhile it holds back the segments that follow a hole in their
// own connection (hold.go). Nothing else waits, and nothing but TCP is sent again.
//
// The package reads no clock and starts no goroutine. See journal/lossy-links.md.
package repair

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// An ID names a message by its receiver's index for the session, and its counter.
type ID struct {
	Session uint32
	Counter uint64
}

const (
	// MaxAsked is the most messages that one request names.
	MaxAsked = 64
	// mostTries is how often one message is asked for, or sent again.
	mostTries = 4
	// A path is repaired if its round trip lies between these. On a nearer one TCP soon recovers by itself.
	nearest, farthest = 40 * time.Millisecond, 1500 * time.Millisecond
	// After a silence of restedAfter an upload is a new one: TCP starts slowly again, and the weather may have changed.
	restedAfter = farthest
)

// segment returns the TCP segment in an IPv4 packet, or nil if it holds no whole one.
func segment(ip header.IPv4) header.TCP {
	const headers = header.IPv4MinimumSize + header.TCPMinimumSize
	if len(ip) < headers || ip.TransportProtocol() != header.TCPProtocolNumber {
		return nil
	}
	if ip.HeaderLength() != header.IPv4MinimumSize || ip.More() || ip.FragmentOffset() != 0 {
		return nil
	}
	if tcp := header.TCP(ip[header.IPv4MinimumSize:]); int(tcp.DataOffset()) <= len(tcp) {
		return tcp
	}
	return nil
}

// Covers reports whether a packet may be repaired. One that opens or resets a connection may not, since the gate would act on it twice.
func Covers(ip []byte) bool {
	tcp := segment(ip)
	return tcp == nil || !tcp.Flags().Intersects(header.TCPFlagSyn|header.TCPFlagRst)
}

// Repeatable reports whether a packet is TCP's data, for which late is better than never.
func Repeatable(ip []byte) bool {
	tcp := segment(ip)
	return tcp != nil && len(tcp.Payload()) > 0
}
