package rig

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	ns "qmesh/internal/proof/netnstest"
)

// A Transfer echoes random bytes over one connection, checking them, until it is stopped or fails.
type Transfer struct {
	name   string
	rounds atomic.Int64
	ended  context.Context
	Stop   func() error
}

func RoundTrip(c net.Conn, size int, patience time.Duration) error {
	sent, got := make([]byte, size), make([]byte, size)
	rand.Read(sent)
	_ = c.SetDeadline(time.Now().Add(patience))
	if _, err := c.Write(sent); err != nil {
		return err
	}
	if _, err := io.ReadFull(c, got); err != nil {
		return err
	}
	if !bytes.Equal(sent, got) {
		return errors.New("the echo differs")
	}
	return nil
}

func StartTransfer(t *testing.T, from *ns.Host, address string) *Transfer {
	t.Helper()
	c, err := from.Dial("tcp", address, 30*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	ended, end := context.WithCancelCause(context.Background())
	x := &Transfer{name: fmt.Sprint("the transfer from ", from.Name, " to ", address), ended: ended}
	go func() {
		for ; ; time.Sleep(5 * time.Millisecond) {
			if err := RoundTrip(c, 32<<10, time.Minute); err != nil {
				end(err)
				return
			}
			x.rounds.Add(1)
		}
	}()
	x.Stop = func() error {
		c.Close()
		<-ended.Done()
		if err := context.Cause(ended); !errors.Is(err, net.ErrClosed) {
			return err
		}
		return nil
	}
	x.Advances(t)
	return x
}

func (x *Transfer) Advances(t *testing.T) {
	t.Helper()
	before := x.rounds.Load()
	ns.Eventually(t, x.name, func() error {
		if x.rounds.Load() < before+5 {
			return cmp.Or(context.Cause(x.ended), errors.New("stalled"))
		}
		return nil
	})
}

// Stalls allows for the one round that may have been under way.
func (x *Transfer) Stalls(t *testing.T) {
	t.Helper()
	before := x.rounds.Load()
	if time.Sleep(time.Second); x.rounds.Load() > before+1 {
		t.Errorf("the transfer went on for %d rounds", x.rounds.Load()-before)
	}
}

func Echoes(from *ns.Host, network, address string, size int) error {
	c, err := from.Dial(network, address, 2*time.Second)
	if err != nil {
		return err
	}
	defer c.Close()
	return RoundTrip(c, size, 2*time.Second)
}

func MustEcho(t testing.TB, from *ns.Host, network, address string, size int) {
	t.Helper()
	ns.Eventually(t, fmt.Sprint(from.Name, " to ", network, "/", address), func() error { return Echoes(from, network, address, size) })
}

func MustNotEcho(t *testing.T, from *ns.Host, network, address string) {
	t.Helper()
	if Echoes(from, network, address, 100) == nil {
		t.Errorf("%s reached %s/%s", from.Name, network, address)
	}
}

// A Pinger is stock ping, fifty times a second.
type Pinger struct{ *ns.Process }

var pingReply = regexp.MustCompile(`bytes from .*icmp_seq=(\d+)`)

func StartPing(t testing.TB, from *ns.Host, address string) Pinger {
	t.Helper()
	ns.Eventually(t, from.Name+" pinging "+address, func() error {
		_, err := from.Try("ping", "-c1", "-W1", address)
		return err
	})
	p := Pinger{from.Start("ping", "-n", "-i0.02", address)}
	p.Advances(t)
	return p
}

func (p Pinger) Replies() [][]string { return pingReply.FindAllStringSubmatch(p.Output(), -1) }

func (p Pinger) Advances(t testing.TB) {
	t.Helper()
	before := len(p.Replies())
	ns.Eventually(t, "ping", func() error {
		if len(p.Replies()) < before+10 {
			return errors.New("no replies")
		}
		return nil
	})
}

// LostNothing checks that every request up to the last answered was answered.
func (p Pinger) LostNothing(t *testing.T) {
	t.Helper()
	p.Advances(t)
	p.Stop(os.Interrupt)
	replies, last := p.Replies(), 0
	for _, reply := range replies {
		n, _ := strconv.Atoi(reply[1])
		last = max(last, n)
	}
	if last != len(replies) {
		t.Errorf("%d of %d pings were answered", len(replies), last)
	}
}

// Counter counts the packets that match an nftables expression, on their way into or out of a host.
func Counter(h *ns.Host, hook, match string) func() int { return CounterOf("ip", h, hook, match) }

func CounterOf(family string, h *ns.Host, hook, match string) func() int {
	table := "t" + rand.Text()
	h.Run("nft", fmt.Sprintf("table %s %s { chain c { type filter hook %s priority 0; %s counter; }; }", family, table, hook, match))
	return func() int {
		n, _ := strconv.Atoi(regexp.MustCompile(`packets (\d+)`).FindStringSubmatch(h.Run("nft", "list", "table", family, table))[1])
		return n
	}
}

func Lacks(t *testing.T, d *ns.Device, name string) {
	t.Helper()
	ns.Eventually(t, d.Name+" to bar "+name, func() error {
		if strings.Contains(d.Qmesh("devices", "--json"), strconv.Quote(name)) {
			return errors.New("it is still listed")
		}
		return nil
	})
}
