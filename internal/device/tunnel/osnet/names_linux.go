package osnet

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// namesLink leads nowhere. systemd-resolved forgets a suffix with the interface that
	// claimed it, so this one, which outlives the daemon, claims it too.
	namesLink, namesPeer = "qmesh-names", "qmesh-names-end"
	// belowIPv6 is an MTU that keeps IPv6 and its chatter off a link.
	belowIPv6 = 1000
	// deadServer refuses at once.
	deadServer = "127.0.0.1:1"
)

func (n *names) set(z zone) error {
	if _, err := os.Stat("/run/systemd/resolve"); err != nil {
		return errors.New("systemd-resolved is not running")
	}
	rivals := n.rivals(z.Suffix)
	own := slices.Concat(routeOnly(z.Suffix), adopt(rivals, z.Suffix), routeOnly(strings.Fields(z.Reverse)...))
	err := makeNamesLink(z)
	if err == nil {
		err = claim(namesLink, deadServer, slices.Concat(routeOnly(strings.Fields(z.Searched)...), own))
	}
	switch {
	case n.link == "":
	case !z.Server.IsValid():
		err = cmp.Or(run("resolvectl", "revert", n.link), err)
	default:
		err = cmp.Or(claim(n.link, z.Server.String(), own), err)
	}
	n.unsafe = displace(rivals, z.Suffix)
	return err
}

func routeOnly(suffixes ...string) (domains []string) {
	for _, suffix := range suffixes {
		domains = append(domains, "~"+suffix)
	}
	return domains
}

// claim overrides the machine's DNSOverTLS and DNSSEC, under which the mesh's names would fail.
func claim(link, server string, domains []string) error {
	domains = slices.Insert(slices.Clone(domains), 0, "domain")
	for _, setting := range [][]string{domains, {"default-route", "no"}, {"dnsovertls", "no"}, {"dnssec", "no"}, {"dns", server}} {
		if err := run("resolvectl", slices.Insert(setting, 1, link)...); err != nil {
			return err
		}
	}
	return nil
}

// makeNamesLink makes a pair of veths, since systemd-resolved ignores a link that has no carrier or no address.
// A bridge with no ports would lose its carrier as soon as udev set its MAC, and not every kernel has dummies.
func makeNamesLink(z zone) error {
	link, peer := &netlink.Veth{LinkAttrs: netlink.NewLinkAttrs(), PeerName: namesPeer}, &netlink.Veth{}
	link.Name, peer.Name = namesLink, namesPeer
	link.MTU = belowIPv6
	if _, err := netlink.LinkByName(namesPeer); err != nil {
		_ = removeNamesLink() // it is something else, if it is there
	}
	err := netlink.LinkAdd(link)
	if err == nil || errors.Is(err, unix.EEXIST) {
		err = cmp.Or(netlink.AddrReplace(link, &netlink.Addr{IPNet: ipNet(single(z.Spare)), Scope: unix.RT_SCOPE_SITE}), netlink.LinkSetUp(peer), netlink.LinkSetUp(link))
	}
	if err != nil {
		return fmt.Errorf("make the interface %s: %w", namesLink, err)
	}
	return nil
}

func removeNamesLink() error {
	if link, missing := netlink.LinkByName(namesLink); missing == nil {
		return netlink.LinkDel(link)
	}
	return nil
}

func (n *names) intact() bool {
	link, err := netlink.LinkByName(namesLink)
	if err != nil || link.Attrs().RawFlags&unix.IFF_LOWER_UP == 0 {
		return false
	}
	addresses, _ := netlink.AddrList(link, netlink.FAMILY_V4) // in doubt it is made again
	z := n.applied
	serves := n.link == "" || !z.Server.IsValid() || claims(n.link, z.Server.String(), z.Suffix)
	unrivalled := slices.Equal(slices.Sorted(maps.Keys(n.rivals(z.Suffix))), n.unsafe)
	return len(addresses) > 0 && claims(namesLink, deadServer, z.Suffix) && serves && unrivalled
}

// claims reports whether systemd-resolved still has what claim told it.
func claims(link, server, suffix string) bool {
	has := func(setting, value string) bool {
		said, _ := output("resolvectl", setting, link) // in doubt it is made again
		return slices.Contains(strings.Fields(strings.ReplaceAll(said, "~", "")), value)
	}
	return has("domain", suffix) && has("dns", server)
}

func (n *names) forget() error { return nil }
