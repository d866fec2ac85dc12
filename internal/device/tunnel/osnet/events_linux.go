package osnet

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/gaissmai/bart"
	mdl "github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// An interest says which of the kernel's announcements could change the plan, or mean that a guard needs repair.
// The watch has none while the daemon runs, and waits only for the mesh address to go.
type interest struct {
	extent *bart.Lite
	tunnel string
	// links and routers are those that the last survey found to matter. During a survey they are nil, and all do.
	links   map[int]bool
	routers map[netip.Addr]bool
	bridges map[int]bool
}

func (in *interest) covers(p netip.Prefix) bool { return isDefault(p) || in.extent.OverlapsPrefix(p) }

func (in *interest) hasLink(index uint32) bool { return in.links == nil || in.links[int(index)] }

func (in *interest) concerns(m mdl.Message) bool {
	if in == nil {
		return m.Header.Type == unix.RTM_DELADDR && nl.DeserializeIfAddrmsg(m.Data).Prefixlen == 32
	}
	switch m.Header.Type {
	case unix.RTM_NEWLINK, unix.RTM_DELLINK:
		info := nl.DeserializeIfInfomsg(m.Data)
		name := unix.ByteSliceToString(attribute(m.Data[info.Len():], unix.IFLA_IFNAME))
		kind, wires := describeLink(m.Data[info.Len():])
		newBridge := kind == "bridge" && !in.bridges[int(info.Index)]
		newWire := in.bridges[wires] && info.Family != unix.AF_BRIDGE // a bridge's own news of a port names no kind
		own := name == in.tunnel || name == namesLink
		return own || in.hasLink(uint32(info.Index)) || newBridge || newWire
	case unix.RTM_NEWADDR, unix.RTM_DELADDR:
		info := nl.DeserializeIfAddrmsg(m.Data)
		address := addressIn(m.Data[info.Len():], unix.IFA_LOCAL)
		return in.hasLink(info.Index) || in.covers(netip.PrefixFrom(address, int(info.Prefixlen)).Masked())
	case unix.RTM_NEWROUTE, unix.RTM_DELROUTE:
		return in.concernsRoute(m)
	}
	return true // a rule
}

func (in *interest) concernsRoute(m mdl.Message) bool {
	info, added := nl.DeserializeRtMsg(m.Data), m.Header.Type == unix.RTM_NEWROUTE
	if info.Protocol == ours {
		return !added
	}
	attributes := m.Data[info.Len():]
	router := addressIn(attributes, unix.RTA_GATEWAY)
	newRouter := in.extent.Contains(router) && !in.routers[router]
	manyRouters := attribute(attributes, unix.RTA_MULTIPATH) != nil
	return newRouter || manyRouters || in.covers(netip.PrefixFrom(addressIn(attributes, unix.RTA_DST), int(info.Dst_len)))
}

func attribute(attributes []byte, kind uint16) []byte {
	all, _ := nl.ParseRouteAttr(attributes) // the kernel's are well formed
	for _, a := range all {
		if a.Attr.Type&^unix.NLA_F_NESTED == kind {
			return a.Value
		}
	}
	return nil
}

// addressIn returns 0.0.0.0 for an attribute that is absent.
func addressIn(attributes []byte, kind uint16) netip.Addr {
	var a [4]byte
	copy(a[:], attribute(attributes, kind))
	return netip.AddrFrom4(a)
}

// stirred reports whether anything of interest has been announced since the last call, or the interface is broken.
func (h *host) stirred() bool { return h.news.Swap(false) || h.device != nil && h.device.failed() }

func (h *host) listen(changed func()) error {
	stir := func() {
		h.news.Store(true)
		changed()
	}
	err := h.watch(unix.NETLINK_ROUTE, unix.RTMGRP_LINK|unix.RTMGRP_IPV4_IFADDR|unix.RTMGRP_IPV4_ROUTE|unix.RTMGRP_IPV4_RULE, func(messages []mdl.Message) {
		if messages == nil || slices.ContainsFunc(messages, h.interest.Load().concerns) {
			stir()
		}
	})
	if err != nil {
		return fmt.Errorf("listen for changes of the network: %w", err)
	}
	// With no nftables there is nothing to hear, and apply says so.
	_ = h.watch(unix.NETLINK_NETFILTER, 1<<(unix.NFNLGRP_NFTABLES-1), func(messages []mdl.Message) {
		foreign := func(m mdl.Message) bool { return m.Header.PID != h.filter.socket.Load() }
		ofOurs := func(m mdl.Message) bool {
			return foreign(m) && bytes.Contains(m.Data, []byte(lastingTable+"\x00")) && !isGeneration(m)
		}
		if messages == nil || slices.ContainsFunc(messages, ofOurs) {
			h.filter.touched.Store(true)
			stir()
		}
		if slices.ContainsFunc(messages, func(m mdl.Message) bool { return foreign(m) && isGeneration(m) }) {
			h.firewall.forget()
		}
	})
	return nil
}

// isGeneration reports whether a message only ends a transaction, and names the program that made it.
func isGeneration(m mdl.Message) bool { return m.Header.Type&0xff == unix.NFT_MSG_NEWGEN }

// watch passes on the kernel's announcements, or nil when some were lost.
func (h *host) watch(family int, groups uint32, heard func([]mdl.Message)) error {
	c, err := mdl.Dial(family, &mdl.Config{Groups: groups})
	if err != nil {
		return err
	}
	_ = c.SetReadBuffer(socketBuffer)
	h.watchers = append(h.watchers, c)
	go func() {
		for {
			messages, err := c.Receive()
			if errors.Is(err, unix.ENOBUFS) {
				err = drain(c)
			}
			if h.closed.Load() {
				return
			}
			if heard(messages); err != nil { // whatever was lost, the survey finds
				time.Sleep(shortestPause)
			}
		}
	}()
	return nil
}

// drain empties a socket that has overflowed. Until it is empty, the kernel drops every announcement and does not say so again.
func drain(c *mdl.Conn) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) {
		for err := error(nil); err == nil || errors.Is(err, unix.ENOBUFS); {
			_, _, err = unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_DONTWAIT)
		}
	})
}
