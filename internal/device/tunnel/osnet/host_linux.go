package osnet

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"

	mdl "github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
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
	interest atomic.Pointer[interest]
	// news is set by each announcement that is of interest.
	news   atomic.Bool
	closed atomic.Bool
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
	return h, h.listen(changed)
}

func (h *host) generation() int {
	if h.device == nil {
		return 0
	}
	return h.device.generation()
}

func (h *host) close() error {
	h.closed.Store(true)
	for _, c := range h.watchers {
		c.Close()
	}
	return h.filter.close()
}

// apply compares the plan with what the kernel holds, so it also repairs, and clears up after a crash.
func (h *host) apply(plan Plan) (problems []string) {
	if !plan.Address.IsValid() && !plan.Off {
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
	report(checkSourcesByMark(plan), "cannot set src_valid_mark: %v")
	report(setRules(plan, h.device != nil), "routing rules: %v")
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
	if most := packetsPerSend(d.mtu); int(link.Attrs().GSOMaxSegs) != most {
		_ = netlink.LinkSetGSOMaxSegs(link, most) // Linux before 4.16 refuses, which only costs time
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

// checkSourcesByMark sets src_valid_mark on each uplink that clashes. Without it, rp_filter finds that the
// way back to that LAN leads to the mesh, and drops what the LAN sends to a container or through this machine.
func checkSourcesByMark(plan Plan) (err error) {
	const inetSettings, srcValidMark = 1, 24 // IFLA_INET_CONF, IPV4_DEVCONF_SRC_VMARK
	for _, uplink := range plan.fencedSourcesBy() {
		if isOn("conf/" + uplink.Name + "/src_valid_mark") { // setting it again would be announced as a change
			continue
		}
		link, settings := nl.NewIfInfomsg(unix.AF_UNSPEC), nl.NewRtAttr(unix.IFLA_AF_SPEC, nil)
		link.Index = int32(uplink.Index)
		settings.AddRtAttr(unix.AF_INET, nil).AddRtAttr(inetSettings, nil).AddRtAttr(srcValidMark, nl.Uint32Attr(1))
		request := nl.NewNetlinkRequest(unix.RTM_SETLINK, unix.NLM_F_ACK) // the service cannot write /proc/sys
		request.AddData(link)
		request.AddData(settings)
		_, failed := request.Execute(unix.NETLINK_ROUTE, 0)
		err = cmp.Or(err, failed)
	}
	return err
}

// fencedSourcesBy returns the uplinks that clash. It adds those that check sources strictly if the daemon
// may dial a fenced address beyond them: a withheld name server, or a gateway in a range that it has only guessed.
func (p Plan) fencedSourcesBy() (uplinks []Link) {
	for _, n := range p.Neighbours {
		if !n.Downstream {
			uplinks = append(uplinks, n.Link)
		}
	}
	if p.Address.IsValid() && len(p.Withheld) == 0 {
		return uplinks
	}
	for _, index := range p.Uplinks {
		if link, err := net.InterfaceByIndex(index); err == nil && (isOn("conf/all/rp_filter") || isOn("conf/"+link.Name+"/rp_filter")) {
			uplinks = append(uplinks, Link{Name: link.Name, Index: index})
		}
	}
	return uplinks
}

func isOn(setting string) bool {
	value, _ := os.ReadFile("/proc/sys/net/ipv4/" + setting) // one that cannot be read counts as off
	return strings.HasPrefix(string(value), "1")
}

func forwards() bool { return isOn("ip_forward") }

// forwardingProblems leaves the choice of making this machine a router to its owner.
func forwardingProblems(serves bool) []string {
	if !serves || forwards() {
		return nil
	}
	return []string{"this device has subnet routes, but the kernel does not forward: run sysctl -w net.ipv4.ip_forward=1"}
}
