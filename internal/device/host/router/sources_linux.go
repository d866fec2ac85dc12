package router

import (
	"cmp"
	"net"
	"os"
	"strings"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"qmesh/internal/device/host/netplan"
)

// CheckSourcesByMark sets src_valid_mark on each uplink that clashes. Without it, rp_filter finds that the
// way back to that LAN leads to the mesh, and drops what the LAN sends to a container or through this machine.
func CheckSourcesByMark(plan netplan.Plan, tunnel int) (err error) {
	links := fencedSourcesBy(plan)
	if found, missing := net.InterfaceByIndex(tunnel); missing == nil {
		link := netplan.Link{Name: found.Name, Index: tunnel}
		if plan.Forwards && len(plan.Proved) > 0 { // and the way back from the tunnel then leads to that LAN
			links = append(links, link)
		}
		if len(plan.Served) > 0 { // the gate hands back what this machine sends to a served host
			err = turnOn(link, "accept_local", acceptLocal)
		}
	}
	for _, uplink := range links {
		err = cmp.Or(err, turnOn(uplink, "src_valid_mark", srcValidMark))
	}
	return err
}

// These are IFLA_INET_CONF, IPV4_DEVCONF_ACCEPT_LOCAL and IPV4_DEVCONF_SRC_VMARK.
const inetSettings, acceptLocal, srcValidMark = 1, 23, 24

func turnOn(on netplan.Link, name string, setting int) error {
	if isOn("conf/" + on.Name + "/" + name) { // setting it again would be announced as a change
		return nil
	}
	link, settings := nl.NewIfInfomsg(unix.AF_UNSPEC), nl.NewRtAttr(unix.IFLA_AF_SPEC, nil)
	link.Index = int32(on.Index)
	settings.AddRtAttr(unix.AF_INET, nil).AddRtAttr(inetSettings, nil).AddRtAttr(setting, nl.Uint32Attr(1))
	request := nl.NewNetlinkRequest(unix.RTM_SETLINK, unix.NLM_F_ACK) // the service cannot write /proc/sys
	request.AddData(link)
	request.AddData(settings)
	_, err := request.Execute(unix.NETLINK_ROUTE, 0)
	return err
}

// fencedSourcesBy returns the uplinks that clash. It adds those that check sources strictly if the daemon
// may dial a fenced address beyond them: a withheld name server, or a gateway in a range that it has only guessed.
func fencedSourcesBy(p netplan.Plan) (uplinks []netplan.Link) {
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
			uplinks = append(uplinks, netplan.Link{Name: link.Name, Index: index})
		}
	}
	return uplinks
}

func isOn(setting string) bool {
	value, _ := os.ReadFile("/proc/sys/net/ipv4/" + setting) // one that cannot be read counts as off
	return strings.HasPrefix(string(value), "1")
}

// Forwards reports whether the machine is a router.
func Forwards() bool { return isOn("ip_forward") }
