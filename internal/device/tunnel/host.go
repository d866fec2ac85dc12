package tunnel

import (
	"errors"
	"net/netip"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/fence"
	"qmesh/internal/device/tunnel/onlink"
	"qmesh/internal/device/tunnel/osnet"
	"qmesh/internal/network/packet"
)

// retryHost is the pause after a failure to save a file.
const retryHost = 5 * time.Second

func (t *Tunnel) layout() *policy.Layout { return t.policy.Layout(t.cfg.View()) }

func (t *Tunnel) untilAdmitted(f osnet.Fence) osnet.Fence { return fence.UntilAdmitted(t.cfg.Dir, f) }

func (t *Tunnel) openHost() (err error) {
	t.host, err = osnet.Open(osnet.Config{
		Name: t.cfg.Interface, MTU: t.cfg.MTU, Clock: t.cfg.Clock, Fence: t.saved.Fence, UntilAdmitted: t.untilAdmitted,
		View: t.cfg.View, Layout: t.layout, Port: func() uint16 { return t.port }, Warn: t.warn, LearnedChanged: func() { signal(t.moved) },
	})
	if err == nil {
		t.stack = t.host
	}
	return err
}

func (t *Tunnel) keepFence() {
	keeper := fence.Keeper{
		Dir: t.cfg.Dir, Saved: t.saved, View: t.cfg.View, Layout: t.layout, Host: t.host, Ways: t.ways,
		Phones: t.whereabouts.current, Prove: t.prove, Warn: t.warn,
	}
	keeper.Run(t.ctx, t.moved)
}

func (t *Tunnel) prove(to wire.Key, answer onlink.Answer) {
	t.cfg.Mux.Send(to, packet.Handshakes, wire.Encode(note{Version: noteVersion, Kind: proof, Nonce: answer}))
}

// SignIn is osnet.Interface's.
func (t *Tunnel) SignIn(host netip.Addr, ports []uint16, d time.Duration) (netip.Addr, error) {
	if t.host == nil {
		return host, errors.New("with --userspace the mesh is in nothing's way")
	}
	return t.host.SignIn(host, ports, d)
}
