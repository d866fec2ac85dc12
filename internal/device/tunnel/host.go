package tunnel

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/onlink"
	"qmesh/internal/device/tunnel/osnet"
	"qmesh/internal/network/packet"
)

// retryHost is the pause after a failure to save a file or to listen for questions, and between a userspace gateway's looks at its links.
const retryHost = 5 * time.Second

func (t *Tunnel) layout() *policy.Layout { return t.policy.Layout(t.cfg.View()) }

func (t *Tunnel) untilAdmitted(f osnet.Fence) osnet.Fence { return untilAdmitted(t.cfg.Dir, f) }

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

// followHost does what a view asks of this machine and may have to wait for:
// it saves the fence, and on a gateway it listens for questions about its subnets.
func (t *Tunnel) followHost() {
	var witness *job
	for retry := time.After(0); ; {
		select {
		case <-t.ctx.Done():
			witness.stop()
			return
		case <-t.moved:
		case <-retry:
		}
		if t.host != nil {
			t.host.Refresh() // an order ends its gateway's proofs
		}
		l := t.layout()
		self, ok := l.Roster.Member(l.Self)
		if serves := ok && len(self.Routes) > 0; !serves {
			witness.stop()
			witness = nil
		} else if witness == nil {
			witness = startJob(t.ctx, t.witness)
		}
		if t.ways != nil && ok {
			var gone []string
			t.homes, gone = t.ways.Follow(self.Routes)
			if t.warn("ways", gone); len(self.Routes) > 0 {
				retry = time.After(retryHost)
			}
		}
		var warnings []string
		if err := t.saveFence(l); err != nil {
			warnings, retry = []string{fmt.Sprintf("cannot save the addresses to guard after a restart: %v", err)}, time.After(retryHost)
		}
		t.warn("fence", warnings)
	}
}

func (t *Tunnel) saveFence(l *policy.Layout) error {
	next := savedFence{Version: fenceVersion, Phones: t.whereabouts.current(l.Roster)}
	if len(l.Memory.Subnets)+len(l.Memory.Used) > 0 {
		next.Memory = l.Memory
	}
	if t.host != nil {
		next.Fence = t.untilAdmitted(t.saved.Fence).Follow(l)
		next.Fence.Learned = t.host.Learned()
	} else {
		next.Fence.Homes = t.homes
	}
	if t.cfg.Dir == "" || reflect.DeepEqual(next, t.saved) {
		return nil
	}
	err := next.save(t.cfg.Dir)
	if err == nil {
		t.saved = next
	}
	return err
}

// A job is a goroutine that can be stopped. A nil one has been.
type job struct {
	cancel context.CancelFunc
	done   chan struct{}
}

func startJob(ctx context.Context, work func(context.Context)) *job {
	ctx, cancel := context.WithCancel(ctx)
	j := &job{cancel, make(chan struct{})}
	go func() {
		defer close(j.done)
		work(ctx)
	}()
	return j
}

func (j *job) stop() {
	if j != nil {
		j.cancel()
		<-j.done
	}
}

func (t *Tunnel) witness(ctx context.Context) {
	defer t.warn("witness", nil)
	for ctx.Err() == nil {
		t.warn("witness", nil)
		if err := onlink.Witness(ctx, t.cfg.View, t.isHome, t.prove); err != nil {
			t.warn("witness", []string{fmt.Sprintf("members in this device's subnets will reach them only through the tunnel, since it cannot listen on UDP port %d: %v", onlink.Port, err)})
		}
		_ = wait.For(ctx, retryHost) // the loop sees its end
	}
}

func (t *Tunnel) prove(to wire.Key, answer onlink.Answer) {
	t.cfg.Mux.Send(to, packet.Handshakes, wire.Encode(note{Version: noteVersion, Kind: proof, Nonce: answer}))
}

// isHome reports whether the guards, if there are any, take a link for the one that some served hosts are on.
func (t *Tunnel) isHome(link int, hosts netip.Prefix) bool {
	return t.host == nil || t.host.IsHome(link, hosts)
}

// SignIn is osnet.Interface's.
func (t *Tunnel) SignIn(host netip.Addr, ports []uint16, d time.Duration) (netip.Addr, error) {
	if t.host == nil {
		return host, errors.New("with --userspace the mesh is in nothing's way")
	}
	return t.host.SignIn(host, ports, d)
}
