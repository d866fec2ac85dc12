package transport_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"qmesh/internal/network/packet"
	"qmesh/internal/proof/lab/wan"
)

func TestASearchResendsNoTunnelPacketFromBeforeALapse(t *testing.T) {
	inVirtualTime(t, searchAfterALapse)
}

func searchAfterALapse(t *testing.T) {
	m := newMesh(t, []wan.Site{{}}, spec{voucher: true}, spec{})
	to, from := m.devices[0], m.devices[1]
	to.tap.dropIf(func([]byte) bool { return true })
	from.tap.dropIf(func([]byte) bool { return true })
	send := func(lease time.Duration, mark byte) []byte {
		v := *from.view.Load()
		v.LeaseEnd = from.config.Clock.Now().Boot + lease
		from.view.Store(&v)
		data := append([]byte{4, 0, 0, 0}, bytes.Repeat([]byte{mark}, 60)...)
		from.SendTunnel(packet.Remote{Key: to.key}, 0, data)
		return data
	}
	const short = 2 * time.Second
	old := send(short, 1)
	time.Sleep(short)
	fresh, before := send(time.Hour, 2), len(from.tap.history())
	resent := func(data []byte) bool {
		return slices.ContainsFunc(from.tap.history()[before:], func(d datagram) bool { return bytes.Equal(d.data, data) })
	}
	to.tap.dropIf(nil)
	from.tap.dropIf(nil)
	m.until("the newer packet is sent again", func() bool { return resent(fresh) })
	if resent(old) {
		t.Error("a packet from before the lapse left after it")
	}
}
