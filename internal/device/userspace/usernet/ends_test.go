package usernet

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
)

// Under the race detector this also shows that no frame is touched by two goroutines.
func TestEachFrameHasOneOwnerUnderLoadAndLoss(t *testing.T) {
	t.Parallel()
	r := fast
	r.loss = 0.05
	s := r.open(t, 1, new(atomic.Int64), func(c net.Conn) {
		defer c.Close()
		_, _ = io.Copy(c, c)
	})
	s.repeater.send = func(f frame) {
		for _, c := range s.repeater.flows {
			for _, kept := range c.unacked {
				if kept.PacketBuffer == f.PacketBuffer {
					t.Error("the repeater and the reader share a frame")
				}
			}
		}
		s.post(f)
	}
	var running sync.WaitGroup
	for range 40 {
		running.Go(func() {
			c, err := s.Dial(t.Context(), "tcp", netip.AddrPortFrom(server, 9))
			if err != nil {
				t.Error(err)
				return
			}
			defer c.Close()
			sent, got := make([]byte, 10_000), make([]byte, 10_000)
			_, _ = rand.Read(sent)
			_, _ = c.Write(sent)
			_ = c.SetDeadline(time.Now().Add(2 * time.Minute))
			if _, err := io.ReadFull(c, got); err != nil || !bytes.Equal(sent, got) {
				t.Errorf("the echo differs: %v", err)
			}
		})
	}
	running.Wait()
}

func TestAReusedPortLeavesAFinishedUploadToBeRead(t *testing.T) {
	t.Parallel()
	accepted := make(chan conn, 1)
	a := fast.open(t, 1, new(atomic.Int64), func(c net.Conn) { accepted <- c.(conn) })
	upload, err := a.Dial(t.Context(), "tcp", netip.AddrPortFrom(server, 9))
	if err != nil {
		t.Fatal(err)
	}
	const text = "a whole file"
	_, _ = io.WriteString(upload, text)
	sink := <-accepted
	_ = sink.CloseWrite()
	_, _ = io.ReadAll(upload)
	for upload.Close(); tcp.EndpointState(sink.endpoint.State()) != tcp.StateTimeWait; {
		time.Sleep(time.Millisecond)
	}
	again := header.IPv4(make([]byte, header.IPv4MinimumSize+header.TCPMinimumSize))
	again.Encode(&header.IPv4Fields{
		TotalLength: uint16(len(again)), Protocol: uint8(header.TCPProtocolNumber), SrcAddr: tcpip.AddrFrom4(client.As4()), DstAddr: tcpip.AddrFrom4(server.As4()),
	})
	header.TCP(again.Payload()).Encode(&header.TCPFields{
		SrcPort: uint16(upload.LocalAddr().(*net.TCPAddr).Port), DstPort: 9, DataOffset: header.TCPMinimumSize, Flags: header.TCPFlagSyn,
	})
	sink.layer.makeWay(again)
	if got, err := io.ReadAll(sink); string(got) != text || err != nil {
		t.Errorf("the service reads %q, and %v", got, err)
	}
	sink.Close()
	if sink.layer.makeWay(again); tcp.EndpointState(sink.endpoint.State()) == tcp.StateTimeWait {
		t.Error("the port is not freed even then")
	}
}

func TestAStackThatClosesSendsEveryReset(t *testing.T) {
	t.Parallel()
	const open = 300
	var resets atomic.Int64
	b := New(Config{MTU: 1380, Self: func() netip.Addr { return server }})
	a := New(Config{MTU: 1380, Self: func() netip.Addr { return client }})
	defer b.Close()
	r, ended := fast, make(chan struct{})
	r.drop = func(packet []byte) bool {
		if header.TCP(header.IPv4(packet).Payload()).Flags().Contains(header.TCPFlagRst) {
			resets.Add(1)
		}
		return false
	}
	go func() {
		defer close(ended)
		r.carry(a, b, 1, new(atomic.Int64))
	}()
	go r.carry(b, a, 1, new(atomic.Int64))
	l, err := b.Listen(9)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for range open {
		if _, err := a.Dial(t.Context(), "tcp", netip.AddrPortFrom(server, 9)); err != nil {
			t.Fatal(err)
		}
	}
	a.Close()
	if <-ended; resets.Load() < open {
		t.Errorf("%d of %d connections were reset", resets.Load(), open)
	}
}
