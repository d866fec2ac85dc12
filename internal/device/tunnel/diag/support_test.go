package diag_test

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel"
	"qmesh/internal/device/tunnel/diag"
	"qmesh/internal/device/tunnel/envelope"
	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/device/userspace"
)

// A desk is a support device, three laptops, and an archive that serves port 80.
type desk struct {
	*World
	t                *testing.T
	support, archive *Node
	laptops          []*Node
	calls            atomic.Int32
}

func newDesk(t *testing.T) *desk {
	d := &desk{World: NewWorld(t, "support", "archive", "laptop0", "laptop1", "laptop2"), t: t}
	service := Must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = service.Close() })
	go func() {
		for c, err := service.Accept(); err == nil; c, err = service.Accept() {
			d.calls.Add(1)
			_ = c.Close()
		}
	}()
	d.support = d.Up("support")
	d.archive = d.UpUserspace("archive", tunnel.Config{Exposes: []userspace.Expose{{Proto: "tcp", Port: 80, Target: service.Addr().String()}}})
	for i := range 3 {
		d.laptops = append(d.laptops, d.UpUserspace(fmt.Sprint("laptop", i), tunnel.Config{}))
	}
	d.change(roster.Change{Edit: []roster.MemberEdit{{Key: d.support.Member.Key, Tag: []string{roster.SupportTag}}}})
	return d
}

func (d *desk) change(c roster.Change) { d.Change(c, d.Nodes()...) }

func (d *desk) flow(from *Node, port uint16) diag.Flow {
	return diag.Flow{From: from.Member.Addr.As4(), To: d.archive.Member.Addr.As4(), Proto: policy.TCP, Port: port}
}

func (d *desk) try(asker, source *Node, f diag.Flow) (diag.Trial, wire.Refusal) {
	trial, refusal, err := asker.Prober().TryAt(d.t.Context(), source.Member.Key, f)
	if err != nil {
		d.t.Fatal(err)
	}
	return trial, refusal
}

func TestOnlyASupportDeviceHasOnlyAnAllowedConnectionTried(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	laptop := d.laptops[0]
	rules := []roster.Rule{{Proto: policy.TCP, Ports: []roster.PortRange{{First: 80, Last: 81}}}}
	d.change(roster.Change{Networks: []roster.NetworkEdit{{Name: laptop.Member.Networks[0], Rules: &rules}}})
	outside, datagram := d.flow(laptop, 80), d.flow(laptop, 80)
	outside.To, datagram.Proto = [4]byte{127, 0, 0, 1}, policy.UDP
	refused := func(asker *Node, f diag.Flow, want wire.Refusal) {
		t.Helper()
		if _, refusal := d.try(asker, laptop, f); refusal != want || d.calls.Load() > 0 {
			t.Errorf("%+v: %q, want %q, and the service had %d calls", f, refusal, want, d.calls.Load())
		}
	}
	refused(d.laptops[1], d.flow(laptop, 80), diag.ErrNotSupport)
	refused(d.support, d.flow(laptop, 22), policy.ErrNoRule)
	refused(d.support, d.flow(d.laptops[1], 80), wire.ErrMalformed)
	refused(d.support, datagram, wire.ErrMalformed)
	refused(d.support, outside, policy.ErrNotMember)
	laptop.Publish(func(v *view.View) { v.Suspended = map[wire.Key]struct{}{d.support.Member.Key: {}} })
	refused(d.support, d.flow(laptop, 80), diag.ErrNotSupport)
	laptop.Publish(func(v *view.View) { v.Suspended = nil })

	// The first two replies are lost, so the request comes three times.
	var replies atomic.Int32
	d.SetLoss(func(from, to *Node, body []byte) bool {
		m, _ := envelope.Decode(body)
		_, isReply := m.(envelope.TrialReply)
		return isReply && to == d.support && replies.Add(1) <= 2
	})
	for port, want := range map[uint16]diag.Trial{80: diag.Answered, 81: diag.Refused} {
		if trial, refusal := d.try(d.support, laptop, d.flow(laptop, port)); trial != want || refusal != "" {
			t.Errorf("port %d: %v, %q", port, trial, refusal)
		}
	}
	if d.calls.Load() > 1 {
		t.Errorf("one request made %d connections", d.calls.Load())
	}
}

func TestManySourcesMakeNoScan(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	outcomes := map[wire.Refusal]int{}
	for port := range uint16(24) {
		source := d.laptops[port%3]
		_, refusal := d.try(d.support, source, d.flow(source, 1000+port))
		outcomes[refusal]++
	}
	if tried := outcomes[""]; tried < 10 || tried > 11 || outcomes[diag.ErrTooManyServices] != 24-tried {
		t.Errorf("a scan of 24 ports: %v", outcomes)
	}
	// A service that has been tried may be tried again, until the source has had enough.
	for range 20 {
		if _, refusal := d.try(d.support, d.laptops[0], d.flow(d.laptops[0], 1000)); refusal == wire.ErrRateLimited {
			return
		} else if refusal != "" {
			t.Fatal(refusal)
		}
	}
	t.Error("one source tried 28 connections in a row")
}
