package device

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/core/policy"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// stall is how long a transfer of a flow may make no progress.
const stall = 20 * time.Second

// A mesh is a daemon's userspace network stack.
type mesh interface {
	Dial(ctx context.Context, network, address string) (net.Conn, error)
	Listen(port uint16) (net.Listener, error)
	ListenUDP(port uint16) (net.PacketConn, error)
}

// traffic is the clients and servers on one device.
type traffic struct {
	mesh       mesh
	lookUp     func(name string) (netip.Addr, bool)
	recorder   *recorder
	probes     net.PacketConn
	lastSender atomic.Pointer[string]

	mu    sync.Mutex
	addrs map[string]netip.Addr
	flows map[string]func()
}

func serveTraffic(m mesh, lookUp func(string) (netip.Addr, bool), r *recorder) (*traffic, error) {
	probes, udpErr := m.ListenUDP(record.ProbePort)
	transfers, tcpErr := m.Listen(record.TransferPort)
	if err := errors.Join(udpErr, tcpErr); err != nil {
		return nil, fmt.Errorf("listening inside the mesh: %w", err)
	}
	t := &traffic{mesh: m, lookUp: lookUp, recorder: r, probes: probes, addrs: map[string]netip.Addr{}, flows: map[string]func(){}}
	go t.hearProbes()
	go func() {
		for conn, err := transfers.Accept(); err == nil; conn, err = transfers.Accept() {
			go answer(conn)
		}
	}()
	return t, nil
}

// resolve remembers addresses, as a client would, and so keeps sending to a removed device.
func (t *traffic) resolve(name string) (netip.Addr, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	addr, known := t.addrs[name]
	if !known {
		if addr, known = t.lookUp(name); known {
			t.addrs[name] = addr
		}
	}
	return addr, known
}

// setFlows starts the flows that are new, and stops those that are no longer wanted.
func (t *traffic) setFlows(wanted map[string]scenario.Flow) {
	t.mu.Lock()
	var stops []func()
	for name, stop := range t.flows {
		if _, keep := wanted[name]; !keep {
			stops = append(stops, stop)
			delete(t.flows, name)
		}
	}
	for name, flow := range wanted {
		if t.flows[name] == nil && len(flow.To) > 0 {
			t.flows[name] = t.start(flow)
		}
	}
	t.mu.Unlock()
	for _, stop := range stops {
		stop()
	}
}

func (t *traffic) start(f scenario.Flow) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if f.Kind == scenario.Probes {
			t.sendProbes(ctx, f)
			return
		}
		for n := 0; wait.For(ctx, f.Every/2+rand.N(f.Every)) == nil; n++ {
			t.transfer(ctx, f.To[n%len(f.To)], record.Transfer{Bytes: f.Size}, stall)
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// transfer sends result.Bytes bytes and asks for their hash. It is recorded unless ctx cut it short.
func (t *traffic) transfer(ctx context.Context, to string, result record.Transfer, patience time.Duration) record.Transfer {
	result.Began = record.Now()
	if err := t.exchange(ctx, to, patience, &result); err != nil {
		result.Error = err.Error()
	}
	if ctx.Err() == nil {
		t.recorder.add(record.Event{At: record.Now(), Kind: record.Transferred, Peer: to, Transfer: &result})
	}
	return result
}

func (t *traffic) exchange(ctx context.Context, to string, patience time.Duration, result *record.Transfer) error {
	addr, known := t.resolve(to)
	if !known {
		return fmt.Errorf("%s has never been a member here", to)
	}
	dialing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := t.dial(dialing, netip.AddrPortFrom(addr, record.TransferPort))
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()

	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(result.Began))
	peer, hash := patient{conn, patience}, sha256.New()
	if err := binary.Write(peer, binary.BigEndian, result.Bytes); err != nil {
		return err
	}
	if _, err := io.CopyN(io.MultiWriter(peer, hash), rand.NewChaCha8(seed), result.Bytes); err != nil {
		return err
	}
	var got [sha256.Size]byte
	if _, err := io.ReadFull(peer, got[:]); err != nil {
		return err
	}
	result.Want, result.Got = hex.EncodeToString(hash.Sum(nil)), hex.EncodeToString(got[:])
	return nil
}

// dial tries until ctx ends while this device has lapsed, which refuses each try at once.
func (t *traffic) dial(ctx context.Context, to netip.AddrPort) (net.Conn, error) {
	for {
		conn, err := t.mesh.Dial(ctx, "tcp", to.String())
		if !errors.Is(err, policy.ErrLapsed) || wait.For(ctx, time.Second/4) != nil {
			return conn, err
		}
	}
}

// answer is the other end of exchange. A failure shows in the sender's record.
func answer(conn net.Conn) {
	defer conn.Close()
	var size int64
	peer, hash := patient{conn, 5 * time.Minute}, sha256.New()
	if binary.Read(peer, binary.BigEndian, &size) != nil {
		return
	}
	if _, err := io.CopyN(hash, peer, size); err == nil {
		_, _ = peer.Write(hash.Sum(nil))
	}
}

// A patient connection fails only when it makes no progress for a while.
type patient struct {
	conn     net.Conn
	patience time.Duration
}

// A sender can tell when its peer takes more of what was written.
type sender interface{ Acknowledged() uint32 }

// Read counts that as progress, since a slow link may still have a whole send buffer to carry.
func (p patient) Read(b []byte) (int, error) {
	const looks = 20 // in one patience
	progress := p.conn.(sender)
	for acked, moved := progress.Acknowledged(), time.Now(); ; {
		_ = p.conn.SetReadDeadline(time.Now().Add(p.patience / looks)) // a closed connection fails below
		n, err := p.conn.Read(b)
		if failure, ok := errors.AsType[net.Error](err); !ok || !failure.Timeout() {
			return n, err
		}
		if now := progress.Acknowledged(); now != acked {
			acked, moved = now, time.Now()
		} else if time.Since(moved) >= p.patience {
			return n, err
		}
	}
}

func (p patient) Write(b []byte) (int, error) {
	_ = p.conn.SetWriteDeadline(time.Now().Add(p.patience))
	return p.conn.Write(b)
}
