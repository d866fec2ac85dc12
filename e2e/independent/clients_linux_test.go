package independent

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	ns "qmesh/internal/proof/netnstest"
)

const (
	port         = ":104"
	tick         = 100 * time.Millisecond
	datagramSize = 1000
	segmentSize  = 8000
)

// send writes a message that names its flow, number and time, and ends in a checksum.
func (w *world) send(to io.Writer, flow, seq, size int) error {
	m, now := make([]byte, size-crc32.Size, size), w.now()
	_, _ = rand.NewChaCha8([32]byte{byte(flow), byte(seq)}).Read(m)
	binary.BigEndian.PutUint32(m, uint32(flow))
	binary.BigEndian.PutUint32(m[4:], uint32(seq))
	binary.BigEndian.PutUint64(m[8:], uint64(now))
	w.note(event{Kind: sent, At: now, Since: now, Flow: flow, Seq: seq, TCP: size == segmentSize})
	_, err := to.Write(binary.BigEndian.AppendUint32(m, crc32.ChecksumIEEE(m)))
	return err
}

func (w *world) receive(as kind, who string, m []byte) {
	body := len(m) - crc32.Size
	if body < 16 || crc32.ChecksumIEEE(m[:body]) != binary.BigEndian.Uint32(m[body:]) {
		w.note(event{Kind: garbled, Who: who})
		return
	}
	w.note(event{
		Kind: as, Who: who, TCP: len(m) == segmentSize,
		Flow: int(binary.BigEndian.Uint32(m)), Seq: int(binary.BigEndian.Uint32(m[4:])), Since: time.Duration(binary.BigEndian.Uint64(m[8:])),
	})
}

// serve records and echoes whatever reaches a machine.
func (w *world) serve(h *ns.Host) {
	streams, err := ns.Inside(h, func() (net.Listener, error) { return net.Listen("tcp4", port) })
	w.must(err)
	roomy := net.ListenConfig{Control: enlargeBuffer}
	datagrams, err := ns.Inside(h, func() (net.PacketConn, error) { return roomy.ListenPacket(w.t.Context(), "udp4", port) })
	w.must(err)
	w.closeAtEnd(streams)
	w.closeAtEnd(datagrams)
	go func() {
		for c, err := streams.Accept(); err == nil; c, err = streams.Accept() {
			w.closeAtEnd(c)
			go func() {
				defer c.Close()
				_ = w.readStream(c, heard, h.Name, c)
			}()
		}
	}()
	go func() {
		m := make([]byte, 2*datagramSize)
		for n, from, err := datagrams.ReadFrom(m); err == nil; n, from, err = datagrams.ReadFrom(m) {
			w.receive(heard, h.Name, m[:n])
			_, _ = datagrams.WriteTo(m[:n], from)
		}
	}()
}

// enlargeBuffer keeps what a daemon has delivered from being lost while this process stands still.
func enlargeBuffer(_, _ string, c syscall.RawConn) (err error) {
	failed := c.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUFFORCE, 16<<20)
	})
	return cmp.Or(failed, err)
}

func (w *world) closeAtEnd(c io.Closer) { context.AfterFunc(w.t.Context(), func() { c.Close() }) }

func (w *world) readStream(from io.Reader, as kind, who string, echo io.Writer) error {
	for m := make([]byte, segmentSize); ; {
		if _, err := io.ReadFull(from, m); err != nil {
			return err
		}
		w.receive(as, who, m)
		if _, err := echo.Write(m); err != nil {
			return err
		}
	}
}

func (w *world) pace(every time.Duration) bool {
	time.Sleep(cmp.Or(every, tick))
	return w.t.Context().Err() == nil
}

// probe uses a socket that is not connected, so that each datagram is routed afresh and no error ends it.
func (w *world) probe(id int, f flow, h *ns.Host) {
	c, err := ns.Inside(h, func() (*net.UDPConn, error) { return net.ListenUDP("udp4", nil) })
	w.must(err)
	w.closeAtEnd(c)
	if f.Train > 1 {
		w.must(segment(c))
	}
	to, err := net.ResolveUDPAddr("udp4", f.Address+port)
	w.must(err)
	go func() {
		m := make([]byte, 2*datagramSize)
		for n, err := c.Read(m); err == nil; n, err = c.Read(m) {
			w.receive(answered, h.Name, m[:n])
		}
	}()
	go func() {
		var train bytes.Buffer
		for seq := 1; w.pace(f.Tick); train.Reset() {
			for range max(f.Train, 1) {
				_ = w.send(&train, id, seq, datagramSize)
				seq++
			}
			_, _ = c.WriteToUDP(train.Bytes(), to)
		}
	}()
}

// segment has the kernel cut each write into datagrams.
func segment(c *net.UDPConn) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	failed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT, datagramSize) })
	return cmp.Or(failed, err)
}

// stream keeps a TCP connection busy, and opens another if it breaks. Each numbers its messages from 1.
func (w *world) stream(id int, f flow, h *ns.Host) {
	for ; w.pace(tick); time.Sleep(time.Second) {
		c, err := h.Dial("tcp4", f.Address+port, 2*time.Second)
		if err != nil {
			continue
		}
		w.closeAtEnd(c)
		go func() {
			for seq := 1; w.send(c, id, seq, segmentSize) == nil && w.pace(f.Tick); {
				seq++
			}
		}()
		err = w.readStream(c, answered, h.Name, io.Discard)
		w.note(event{Kind: broke, Flow: id, TCP: true, Text: err.Error()})
		c.Close()
	}
}

// noteLags tells a slow machine from a slow mesh.
func (w *world) noteLags() {
	for last := w.now(); w.pace(tick); last = w.now() {
		if w.now()-last > 5*tick {
			w.note(event{Kind: lagged, Since: last})
		}
	}
}
