package guard

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"

	mdl "github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"qmesh/internal/device/host/netplan"
)

// maxNeighbours bounds what a neighbourWatch remembers.
const maxNeighbours = 4096

// A neighbourWatch tells of each new MAC on a proved link. A machine that is moved with its carrier up
// must learn one before it can send to anyone there, so that is when to ask the router for its own.
type neighbourWatch struct {
	changed func()
	proved  atomic.Pointer[[]netplan.Network]
	conn    *mdl.Conn
}

// follow listens from the first proof on. If it cannot, the router is still asked every few seconds.
func (w *neighbourWatch) follow(proved []netplan.Network) {
	w.proved.Store(&proved)
	if w.conn != nil || w.changed == nil || len(proved) == 0 {
		return
	}
	if conn, err := mdl.Dial(unix.NETLINK_ROUTE, &mdl.Config{Groups: unix.RTMGRP_NEIGH}); err == nil {
		w.conn = conn
		go w.listen(conn)
	}
}

func (w *neighbourWatch) listen(conn *mdl.Conn) {
	type neighbour struct {
		link int
		addr netip.Addr
	}
	macs := map[neighbour][]byte{}
	for {
		messages, err := conn.Receive()
		if errors.Is(err, unix.ENOBUFS) {
			w.changed()
		} else if err != nil {
			return
		}
		for _, m := range messages {
			entry, err := netlink.NeighDeserialize(m.Data)
			if err != nil || entry.Family != unix.AF_INET || m.Header.Type != unix.RTM_NEWNEIGH || len(entry.HardwareAddr) == 0 {
				continue
			}
			addr, _ := netip.AddrFromSlice(entry.IP)
			who, onLink := neighbour{entry.LinkIndex, addr}, func(n netplan.Network) bool { return n.Link.Index == entry.LinkIndex }
			if bytes.Equal(macs[who], entry.HardwareAddr) || !slices.ContainsFunc(*w.proved.Load(), onLink) {
				continue
			}
			if len(macs) == maxNeighbours {
				clear(macs)
			}
			macs[who] = bytes.Clone(entry.HardwareAddr)
			w.changed()
		}
	}
}

func (w *neighbourWatch) close() {
	if w.conn != nil {
		_ = w.conn.Close() // it was only read
	}
}
