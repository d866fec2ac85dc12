package linuxfw

import (
	"bytes"
	"slices"
	"strings"

	"github.com/google/nftables"
	mdl "github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"qmesh/internal/network/netmon"
)

// liveTables returns a role's tables: those that a process holds, and those that an old kernel has kept after a crash.
func liveTables(role Role) (held, left []*nftables.Table) {
	all, _ := new(nftables.Conn).ListTables() // with no nftables there are none
	for _, t := range all {
		switch {
		case !strings.HasPrefix(t.Name, string(role)+"-") || !strings.HasSuffix(t.Name, "-"+lastingTable):
		case t.Flags == 0:
			left = append(left, t)
		default:
			held = append(held, t)
		}
	}
	return held, left
}

// Held reports whether a running process in that role has filled its live table.
func Held(role Role) bool {
	held, _ := liveTables(role)
	for _, t := range held {
		if _, err := new(nftables.Conn).ListChain(table(t.Name), readyChain); err == nil {
			return true
		}
	}
	return false
}

// deleteLeftovers queues the deletion of live tables that have no owner.
func deleteLeftovers(c *nftables.Conn) {
	for _, role := range []Role{Daemon, Watch} {
		_, left := liveTables(role)
		for _, t := range left {
			c.DelTable(t)
		}
	}
}

// Holds reports whether this process has a live table.
func (f *Filter) Holds() bool { return f.conn != nil }

// Outranked reports whether another watch comes before this one. Of two that have begun at once, the one whose table sorts first does.
func (f *Filter) Outranked() bool {
	held, _ := liveTables(Watch)
	return slices.ContainsFunc(held, func(t *nftables.Table) bool { return t.Name != f.live && (!f.Holds() || t.Name < f.live) })
}

// Remove deletes every table of ours that no process holds.
func Remove() error {
	c := new(nftables.Conn)
	for _, t := range append(tables(lastingTable), table(natTable)) {
		c.DelTable(c.AddTable(t))
	}
	deleteLeftovers(c)
	return c.Flush()
}

// Listen calls touched whenever another program may have changed a table of ours. With no nftables there is nothing to hear, and Apply says so.
func (f *Filter) Listen(touched func()) {
	foreign := func(m mdl.Message) bool { return m.Header.PID != f.socket.Load() }
	ofOurs := func(m mdl.Message) bool {
		return foreign(m) && bytes.Contains(m.Data, []byte(lastingTable+"\x00")) && !isGeneration(m)
	}
	f.listener, _ = netmon.Listen(unix.NETLINK_NETFILTER, 1<<(unix.NFNLGRP_NFTABLES-1), func(messages []mdl.Message) {
		if messages == nil || slices.ContainsFunc(messages, ofOurs) {
			f.touched.Store(true)
			touched()
		}
		if slices.ContainsFunc(messages, func(m mdl.Message) bool { return foreign(m) && isGeneration(m) }) {
			f.others.forget()
		}
	})
}

// isGeneration reports whether a message only ends a transaction, and names the program that made it.
func isGeneration(m mdl.Message) bool { return m.Header.Type&0xff == unix.NFT_MSG_NEWGEN }
