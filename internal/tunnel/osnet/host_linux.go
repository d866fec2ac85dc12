package osnet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"

	mdl "github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"golang.zx2c4.com/wireguard/tun"
)

const (
	defaultName = "qmesh0"
	guarded     = true
)

var errSecondDaemon = errors.New("another qmesh daemon has a TUN interface on this machine: stop it, or use --userspace")

// A host is this machine's two guards, each of which is enough alone: routing, and the packet filter.
type host struct {
	// device is nil where no daemon runs.
	device   *device
	index    int
	filter   *filter
	firewall firewall
	watchers []*mdl.Conn
}

// createTUN does without wireguard-go's watch on link events, which fails when they overflow.
func createTUN(name string, _ int) (tun.Device, string, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, "", err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, "", fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		unix.Close(fd)
		return nil, "", err
	}
	return tun.CreateUnmonitoredTUNFromFD(fd)
}

// openHost calls changed whenever another program may have changed what the guards depend on.
func openHost(d *device, changed func()) (*host, error) {
	h := &host{device: d, filter: newFilter(standInRole)}
	if d != nil {
		h.filter = newFilter(daemonRole)
		h.filter.tunnel, h.filter.mtu, h.firewall.table = d.name, d.mtu, h.filter.live
		if holder(daemonRole) != "" {
			return nil, errSecondDaemon
		}
	}
	h.watch(unix.NETLINK_ROUTE, unix.RTMGRP_LINK|unix.RTMGRP_IPV4_IFADDR|unix.RTMGRP_IPV4_ROUTE|unix.RTMGRP_IPV4_RULE, func([]mdl.Message) { changed() })
	h.watch(unix.NETLINK_NETFILTER, 1<<(unix.NFNLGRP_NFTABLES-1), func(messages []mdl.Message) {
		foreign := func(m mdl.Message) bool { return m.Header.PID != h.filter.socket.Load() }
		ofOurs := func(m mdl.Message) bool {
			return foreign(m) && bytes.Contains(m.Data, []byte(lastingTable+"\x00")) && !isGeneration(m)
		}
		if messages == nil || slices.ContainsFunc(messages, ofOurs) {
			h.filter.touched.Store(true)
			changed()
		}
		if slices.ContainsFunc(messages, func(m mdl.Message) bool { return foreign(m) && isGeneration(m) }) {
			h.firewall.forget()
		}
	})
	return h, nil
}

// isGeneration reports whether a message only ends a transaction, and names the program that made it.
func isGeneration(m mdl.Message) bool { return m.Header.Type&0xff == unix.NFT_MSG_NEWGEN }

// watch passes on the kernel's announcements, or nil when some were lost. Without it the periodic survey remains.
func (h *host) watch(family int, groups uint32, heard func([]mdl.Message)) {
	c, err := mdl.Dial(family, &mdl.Config{Groups: groups})
	if err != nil {
		return
	}
	_ = c.SetReadBuffer(socketBuffer)
	h.watchers = append(h.watchers, c)
	go func() {
		for {
			messages, err := c.Receive()
			if err != nil && !errors.Is(err, unix.ENOBUFS) {
				return
			}
			heard(messages)
		}
	}()
}

func (h *host) close() error {
	for _, c := range h.watchers {
		c.Close()
	}
	return h.filter.close()
}

// apply compares the plan with what the kernel holds, so it also repairs, and clears up after a crash.
func (h *host) apply(plan Plan) (problems []string) {
	if !plan.Address.IsValid() {
		return nil // whatever stands is left standing
	}
	if h.device != nil && h.filter.conn == nil && holder(daemonRole) != "" {
		return []string{errSecondDaemon.Error()}
	}
	report := func(err error, format string) {
		if err != nil {
			problems = append(problems, fmt.Sprintf(format, err))
		}
	}
	h.firewall.follow(plan)
	filtered, err := h.filter.apply(plan)
	if !filtered {
		plan.Off = true
		report(err, "cannot set the packet filter (%v), so the tunnel is off: load the nf_tables and nft_reject_ipv4 modules, or use --userspace")
	} else {
		report(err, "cannot set the packet filter that outlasts the daemon: %v")
	}
	if h.device != nil {
		report(h.setLink(plan), "cannot configure the tunnel's interface: %v")
	}
	report(setRules(plan), "routing rules: %v")
	report(setRoutes(plan, h.index), "cannot set the mesh's routes: %v")
	return problems
}

// setLink undoes whatever was done to the interface. One that was deleted, renamed or moved is made again.
func (h *host) setLink(plan Plan) error {
	d := h.device
	link, err := netlink.LinkByName(d.name)
	if err != nil || d.failed() || h.index != 0 && link.Attrs().Index != h.index {
		h.index = 0
		if err := d.remake(); err != nil {
			return err
		}
		if link, err = netlink.LinkByName(d.name); err != nil {
			return err
		}
	}
	h.index = link.Attrs().Index
	if link.Attrs().MTU != d.mtu {
		err = netlink.LinkSetMTU(link, d.mtu)
	}
	if link.Attrs().Flags&net.FlagUp == 0 {
		err = cmp.Or(err, netlink.LinkSetUp(link))
	}
	held, listErr := whole(func() ([]netlink.Addr, error) { return netlink.AddrList(link, netlink.FAMILY_V4) })
	missing := !plan.Off
	for _, address := range held {
		if prefixOf(address.IPNet) == single(plan.Address) && missing {
			missing = false
		} else {
			err = cmp.Or(err, netlink.AddrDel(link, &address))
		}
	}
	if missing {
		err = cmp.Or(err, netlink.AddrReplace(link, &netlink.Addr{IPNet: ipNet(single(plan.Address))}))
	}
	return cmp.Or(err, listErr)
}

// forwardingProblems leaves the choice of making this machine a router to its owner.
func forwardingProblems(plan Plan) []string {
	if setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_forward"); len(plan.Served) == 0 || strings.HasPrefix(string(setting), "1") {
		return nil
	}
	return []string{"this device has subnet routes, but the kernel does not forward: run sysctl -w net.ipv4.ip_forward=1"}
}
