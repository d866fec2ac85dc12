package wan

import (
	"net/netip"
	"testing"
	"time"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/view"
	wirepacket "qmesh/internal/network/packet"
	"qmesh/internal/network/transport"
)

// The queue that other readers put tunnels' packets in has room for about 400 of these.
func TestTunnelsPacketsWaitInTheKernelAsOnARealSocket(t *testing.T) {
	const packets = 1000
	dir, reals := t.TempDir(), Loopback(2)
	w, err := Create(dir, 1, []Site{{}, {Delay: time.Millisecond}}, []Host{{Site: 0, Real: reals[0]}, {Site: 1, Real: reals[1]}})
	if err != nil {
		t.Fatal(err)
	}
	org := chaintest.New(chaintest.Spec{Admins: 1, Devices: chaintest.Clinics(1, 1)})
	var muxes [2]*transport.Mux
	for i := range muxes {
		config := transport.Config{Key: chaintest.Key(0, string(rune('a'+i))), Listen: Listen, Small: true, View: func() *view.View { return &view.View{Roster: org.Head.Roster} }}
		if config.Network, err = Attach(dir, i); err == nil {
			muxes[i], err = transport.Open(config)
		}
		if err != nil {
			t.Fatal(err)
		}
		defer muxes[i].Close()
	}
	sent, arrived := make(chan struct{}), make(chan netip.AddrPort, packets)
	muxes[1].HandleTunnel(func(runs ...wirepacket.Run) func() {
		<-sent
		for _, run := range runs {
			arrived <- run.From.Addr
		}
		return nil
	})
	for range packets {
		muxes[0].SendTunnel(wirepacket.Remote{Addr: w.Endpoint(1)}, 0, append([]byte{4, 0, 0, 0}, make([]byte, 1200)...))
	}
	time.Sleep(200 * time.Millisecond)
	close(sent)
	if from := <-arrived; from != w.Endpoint(0) {
		t.Errorf("a packet came from %v", from)
	}
	if dropped := muxes[1].Stats().Drops["queue-full"]; dropped > 0 {
		t.Errorf("%d packets found a queue full", dropped)
	}
}
