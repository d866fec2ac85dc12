// Package floor measures the least time in which N processes on this machine
// can each receive one datagram and verify a quorum's signatures on it. The
// datagram goes to each site's gateway, which passes it to the rest of its site.
// Nothing is encrypted, stored or retried, so no real cut-off can be faster.
package floor

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"time"
)

const subjectSize = 32

// A Config is the shape of one measurement.
type Config struct {
	// Sites holds each site's number of processes, gateway included.
	Sites          []int
	Quorum, Rounds int
	// Process makes a command that calls Serve.
	Process func() *exec.Cmd
}

// orders tells one process what to do.
type orders struct {
	Admins  []ed25519.PublicKey
	Report  netip.AddrPort
	Forward []netip.AddrPort
}

func listen() (*net.UDPConn, netip.AddrPort, error) {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, netip.AddrPort{}, err
	}
	return conn, conn.LocalAddr().(*net.UDPAddr).AddrPort(), nil
}

// Serve is one of the processes. It returns when its standard input ends.
func Serve() error {
	conn, addr, err := listen()
	if err != nil {
		return err
	}
	var o orders
	if err := errors.Join(gob.NewEncoder(os.Stdout).Encode(addr), gob.NewDecoder(os.Stdin).Decode(&o)); err != nil {
		return err
	}
	ended := make(chan error, 2)
	go func() { ended <- relay(conn, o) }()
	go func() {
		_, err := io.Copy(io.Discard, os.Stdin)
		ended <- err
	}()
	return <-ended
}

func relay(conn *net.UDPConn, o orders) error {
	datagram := make([]byte, subjectSize+len(o.Admins)*ed25519.SignatureSize)
	for {
		if _, err := conn.Read(datagram); err != nil {
			return err
		}
		subject, signatures := datagram[:subjectSize], bytes.NewBuffer(datagram[subjectSize:])
		for _, admin := range o.Admins {
			if !ed25519.Verify(admin, subject, signatures.Next(ed25519.SignatureSize)) {
				return errors.New("a signature is wrong")
			}
		}
		stamp := binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixNano()))
		if _, err := conn.WriteToUDPAddrPort(stamp, o.Report); err != nil {
			return err
		}
		if err := sendAll(conn, datagram, o.Forward); err != nil {
			return err
		}
	}
}

func sendAll(conn *net.UDPConn, datagram []byte, to []netip.AddrPort) error {
	for _, addr := range to {
		if _, err := conn.WriteToUDPAddrPort(datagram, addr); err != nil {
			return err
		}
	}
	return nil
}

// A floor is a set of processes that wait for the next round.
type floor struct {
	conn      *net.UDPConn
	admins    []ed25519.PrivateKey
	gateways  []netip.AddrPort
	processes []process
	round     uint64
}

type process struct {
	cmd   *exec.Cmd
	stdin io.WriteCloser
}

// Measure returns, for each round, the time until the last process had verified.
func Measure(c Config) ([]time.Duration, error) {
	f, err := startFloor(c)
	if err != nil {
		return nil, err
	}
	defer f.close()
	times := make([]time.Duration, c.Rounds)
	for i := range times {
		time.Sleep(200 * time.Millisecond)
		if times[i], err = f.play(); err != nil {
			return nil, err
		}
	}
	return times, nil
}

// startFloor starts the processes, and plays one round to see that they are up.
func startFloor(c Config) (*floor, error) {
	conn, addr, err := listen()
	if err != nil {
		return nil, err
	}
	f, o := &floor{conn: conn}, orders{Report: addr}
	_ = conn.SetReadBuffer(4 << 20) // if it stays small, a round fails for want of reports
	for i := range c.Quorum {
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i)}, ed25519.SeedSize))
		f.admins, o.Admins = append(f.admins, key), append(o.Admins, key.Public().(ed25519.PublicKey))
	}
	for _, size := range c.Sites {
		if err == nil {
			err = f.startSite(c.Process, size, o)
		}
	}
	if err == nil {
		_, err = f.play()
	}
	if err != nil {
		f.close()
		return nil, fmt.Errorf("starting the floor: %w", err)
	}
	return f, nil
}

func (f *floor) startSite(command func() *exec.Cmd, size int, o orders) error {
	var site []netip.AddrPort
	for range size - 1 {
		addr, err := f.start(command(), o)
		if err != nil {
			return err
		}
		site = append(site, addr)
	}
	o.Forward = site
	gateway, err := f.start(command(), o)
	f.gateways = append(f.gateways, gateway)
	return err
}

func (f *floor) start(cmd *exec.Cmd, o orders) (addr netip.AddrPort, err error) {
	stdin, inErr := cmd.StdinPipe()
	stdout, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return addr, err
	}
	if err := cmd.Start(); err != nil {
		return addr, err
	}
	f.processes = append(f.processes, process{cmd, stdin})
	err = errors.Join(gob.NewDecoder(stdout).Decode(&addr), gob.NewEncoder(stdin).Encode(o))
	return addr, err
}

// play sends one signed datagram, and returns the time until the last process had verified it.
func (f *floor) play() (time.Duration, error) {
	f.round++
	subject := binary.BigEndian.AppendUint64(make([]byte, subjectSize-8), f.round)
	datagram := slices.Clone(subject)
	for _, admin := range f.admins {
		datagram = append(datagram, ed25519.Sign(admin, subject)...)
	}
	began := time.Now()
	if err := errors.Join(f.conn.SetReadDeadline(began.Add(30*time.Second)), sendAll(f.conn, datagram, f.gateways)); err != nil {
		return 0, err
	}
	var last uint64
	for i := range f.processes {
		var stamp [8]byte
		if _, err := f.conn.Read(stamp[:]); err != nil {
			return 0, fmt.Errorf("%d of the floor's %d processes reported: %w", i, len(f.processes), err)
		}
		last = max(last, binary.BigEndian.Uint64(stamp[:]))
	}
	return time.Duration(int64(last) - began.UnixNano()), nil
}

// close ends the processes.
func (f *floor) close() {
	for _, p := range f.processes {
		_ = p.stdin.Close()
	}
	for _, p := range f.processes {
		_ = p.cmd.Wait() // it has said on standard error what went wrong, if anything did
	}
	_ = f.conn.Close()
}
