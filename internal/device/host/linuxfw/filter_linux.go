package linuxfw

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"reflect"
	"sync/atomic"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	mdl "github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"qmesh/internal/core/policy"
	"qmesh/internal/device/host/netplan"
	"qmesh/internal/network/netmon"
)

// The filter is two nftables tables with much the same rules. The lasting one outlives every
// process. The live one belongs to a process, so "flush ruleset" leaves it, and it goes with that process.
const (
	lastingTable  = "qmesh"
	tableHasOwner = 2        // NFT_TABLE_F_OWNER, since Linux 5.13
	socketBuffer  = 64 << 20 // a limit, which the kernel's echo of the largest table must fit
)

// A Role is the kind of process that holds a live table. That table is called ROLE-RANDOM-qmesh:
// with a fixed name, a saved ruleset that held it could never be loaded again.
type Role string

// The roles.
const (
	Daemon Role = "daemon"
	Watch  Role = "guard"
)

// A Filter keeps both tables for one process. Only Dropped and DroppedByOthers may be called beside its other methods.
type Filter struct {
	live   string
	tunnel string
	mtu    int
	// socket is the port id in announcements of our own changes.
	socket atomic.Uint32
	// touched is set when another program may have changed a table of ours.
	touched atomic.Bool

	listener *netmon.Listener
	others   firewall

	conn  *nftables.Conn
	owned bool
	// cramped is true if the socket cannot hold a whole table.
	cramped       bool
	lasting, held *netplan.Plan
	// translated is the address for which natTable is known to be written.
	translated *netip.Addr
	// called is true once the machine has had a neighbour. Its callers may be answered from any later uplink.
	called bool
}

func table(name string) *nftables.Table {
	return &nftables.Table{Family: nftables.TableFamilyIPv4, Name: name}
}

// tables returns a table and, where the kernel has IPv6, its twin for that.
func tables(name string) []*nftables.Table {
	if _, err := os.Stat("/proc/net/if_inet6"); err != nil {
		return []*nftables.Table{table(name)}
	}
	return []*nftables.Table{{Family: nftables.TableFamilyIPv6, Name: name}, table(name)}
}

func newFilter(role Role) *Filter {
	live := fmt.Sprintf("%s-%08x-%s", role, rand.Uint32(), lastingTable)
	return &Filter{live: live, others: firewall{table: live}}
}

// ForWatch returns the filter of a process that has no tunnel.
func ForWatch() *Filter { return newFilter(Watch) }

// ForDaemon returns the filter around a tunnel's interface.
func ForDaemon(tunnel string, mtu int) *Filter {
	f := newFilter(Daemon)
	f.tunnel, f.mtu = tunnel, mtu
	return f
}

// Close stops listening, and releases the live table.
func (f *Filter) Close() error {
	if f.listener != nil {
		f.listener.Close()
	}
	return f.Release()
}

// Release gives up the live table until the next Apply. The lasting one stays.
func (f *Filter) Release() error {
	if f.conn == nil {
		return nil
	}
	if !f.owned {
		for _, t := range tables(f.live) {
			f.conn.DelTable(t)
		}
		_ = f.conn.Flush() // it may have been flushed
	}
	defer func() { f.conn, f.lasting, f.held = nil, nil, nil }()
	return f.conn.CloseLasting()
}

// Apply reports whether the live table is in force, whatever became of the other.
func (f *Filter) Apply(plan netplan.Plan) (filtered bool, err error) {
	f.others.follow(plan)
	plan.Warnings, plan.Obstacles, plan.Since = nil, nil, policy.Since{}
	f.called = f.called || len(plan.Neighbours) > 0
	lasting := plan
	lasting.Live, lasting.Port, lasting.Proved, lasting.Onward = nil, 0, nil, nil
	lasting.Returns, lasting.Outward, lasting.Peopled = nil, nil, nil
	lasting.Behind.Timed, lasting.Behind.Beside = nil, nil
	if f.touched.Swap(false) {
		f.lasting, f.translated = nil, nil
		if !f.owned {
			_ = f.Release() // to start afresh
		}
	}
	if f.conn == nil {
		if err := f.open(); err != nil {
			return false, err
		}
	}
	// The live table comes first, and covers for the other while that is made afresh.
	if !reflect.DeepEqual(f.held, &plan) {
		if err := f.write(f.live, plan, f.held); err != nil {
			return false, cmp.Or(err, f.Release())
		}
		f.held = &plan
	}
	if !reflect.DeepEqual(f.lasting, &lasting) {
		err = f.write(lastingTable, lasting, f.lasting)
		f.lasting = &lasting
	}
	if err != nil {
		f.lasting = nil
	}
	return true, err
}

// open makes the live table, empty. Where the kernel knows no owners it is an ordinary one.
func (f *Filter) open() error {
	var socket *mdl.Conn
	conn, err := nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(c *mdl.Conn) error {
		socket = c
		return errors.Join(c.SetReadBuffer(socketBuffer), c.SetWriteBuffer(socketBuffer))
	}))
	if err != nil {
		return err
	}
	port, room, err := describeSocket(socket)
	f.socket.Store(port)
	f.cramped = room < socketBuffer
	deleteLeftovers(conn)
	err = cmp.Or(err, conn.Flush())
	for _, t := range tables(f.live) {
		if f.owned = createOwned(socket, t) == nil; !f.owned {
			conn.AddTable(t)
			err = cmp.Or(err, conn.Flush())
		}
	}
	if err != nil {
		return errors.Join(err, conn.CloseLasting())
	}
	f.conn = conn
	return nil
}

func describeSocket(c *mdl.Conn) (port uint32, room int, err error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return 0, 0, err
	}
	err = raw.Control(func(fd uintptr) {
		if address, err := unix.Getsockname(int(fd)); err == nil {
			port = address.(*unix.SockaddrNetlink).Pid
		}
		room, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF)
	})
	return port, room, err
}

// createOwned writes the transaction by hand, because the library cannot set a table's flags.
func createOwned(c *mdl.Conn, t *nftables.Table) error {
	attributes, err := mdl.MarshalAttributes([]mdl.Attribute{
		{Type: unix.NFTA_TABLE_NAME, Data: []byte(t.Name + "\x00")},
		{Type: unix.NFTA_TABLE_FLAGS, Data: binaryutil.BigEndian.PutUint32(tableHasOwner)},
	})
	if err != nil {
		return err
	}
	subsystem := []byte{0, 0, 0, unix.NFNL_SUBSYS_NFTABLES}
	if _, err = c.SendMessages([]mdl.Message{
		{Header: mdl.Header{Type: unix.NFNL_MSG_BATCH_BEGIN, Flags: mdl.Request}, Data: subsystem},
		{
			Header: mdl.Header{Type: unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_NEWTABLE, Flags: mdl.Request | mdl.Acknowledge | mdl.Create},
			Data:   append([]byte{byte(t.Family), 0, 0, 0}, attributes...),
		},
		{Header: mdl.Header{Type: unix.NFNL_MSG_BATCH_END, Flags: mdl.Request}, Data: subsystem},
	}); err == nil {
		_, err = c.Receive()
	}
	return err
}
