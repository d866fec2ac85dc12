package osdns

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"qmesh/internal/base/command"
	"qmesh/internal/device/host/netplan"
)

const (
	// DeadLink leads nowhere. systemd-resolved forgets a suffix with the interface that
	// claimed it, so this one, which outlives the daemon, claims it too.
	DeadLink, deadPeer = "qmesh-names", "qmesh-names-end"
	// belowIPv6 is an MTU that keeps IPv6 and its chatter off a link.
	belowIPv6 = 1000
	// deadServer refuses at once.
	deadServer = "127.0.0.1:1"
	// usePatience is how long the tunnel's claim waits for the dead link's to take effect.
	usePatience = 5 * time.Second
)

func (m *Manager) set(z zone) error {
	if _, err := os.Stat("/run/systemd/resolve"); err != nil {
		return errors.New("systemd-resolved is not running")
	}
	rivals := m.rivals(z.Suffix)
	own := slices.Concat(routeOnly(z.Suffix), adopt(rivals, z.Suffix), routeOnly(strings.Fields(z.Reverse)...))
	err := makeDeadLink(z)
	if err == nil {
		err = claim(DeadLink, deadServer, slices.Concat(routeOnly(strings.Fields(z.Searched)...), own))
	}
	switch {
	case m.link == "":
	case !z.Server.IsValid():
		err = cmp.Or(command.Run("resolvectl", "revert", m.link), err)
	default:
		if err == nil {
			awaitUse(DeadLink)
		}
		err = cmp.Or(claim(m.link, z.Server.String(), own), err)
	}
	m.unsafe = displace(rivals, z.Suffix)
	return err
}

// awaitUse waits until systemd-resolved uses a link, whose carrier the kernel may report a second late. When no link has a name,
// it gives the answer of the link that it began to use last. That must be the tunnel's NXDOMAIN, and not the dead link's SERVFAIL.
func awaitUse(link string) {
	for began := time.Now(); time.Since(began) < usePatience; time.Sleep(50 * time.Millisecond) {
		if said, err := command.Output("resolvectl", "status", link); err != nil || strings.Contains(said, "Current Scopes: DNS") {
			return
		}
	}
}

func routeOnly(suffixes ...string) (domains []string) {
	for _, suffix := range suffixes {
		domains = append(domains, "~"+suffix)
	}
	return domains
}

// claim overrides the machine's DNSOverTLS and DNSSEC, under which the mesh's names would fail.
func claim(link, server string, domains []string) error {
	_ = command.Run("resolvectl", "llmnr", link, "no") // names work without, but the guards would report its multicasts as leaks
	domains = slices.Insert(slices.Clone(domains), 0, "domain")
	for _, setting := range [][]string{domains, {"default-route", "no"}, {"dnsovertls", "no"}, {"dnssec", "no"}, {"dns", server}} {
		if err := command.Run("resolvectl", slices.Insert(setting, 1, link)...); err != nil {
			return err
		}
	}
	return nil
}

// makeDeadLink makes a pair of veths, since systemd-resolved ignores a link that has no carrier or no address.
// A bridge with no ports would lose its carrier as soon as udev set its MAC, and not every kernel has dummies.
func makeDeadLink(z zone) error {
	link, peer := &netlink.Veth{LinkAttrs: netlink.NewLinkAttrs(), PeerName: deadPeer}, &netlink.Veth{}
	link.Name, peer.Name = DeadLink, deadPeer
	link.MTU = belowIPv6
	if _, err := netlink.LinkByName(deadPeer); err != nil {
		_ = RemoveDeadLink() // it is something else, if it is there
	}
	err := netlink.LinkAdd(link)
	if err == nil || errors.Is(err, unix.EEXIST) {
		err = cmp.Or(netlink.AddrReplace(link, &netlink.Addr{IPNet: netipx.PrefixIPNet(netplan.Single(z.Spare)), Scope: unix.RT_SCOPE_SITE}), netlink.LinkSetUp(peer), netlink.LinkSetUp(link))
	}
	if err != nil {
		return fmt.Errorf("make the interface %s: %w", DeadLink, err)
	}
	return nil
}

// RemoveDeadLink ends the claim that outlives the daemon.
func RemoveDeadLink() error {
	if link, missing := netlink.LinkByName(DeadLink); missing == nil {
		return netlink.LinkDel(link)
	}
	return nil
}

func (m *Manager) intact() bool {
	link, err := netlink.LinkByName(DeadLink)
	if err != nil || link.Attrs().RawFlags&unix.IFF_LOWER_UP == 0 {
		return false
	}
	addresses, _ := netlink.AddrList(link, netlink.FAMILY_V4) // in doubt it is made again
	z := m.applied
	serves := m.link == "" || !z.Server.IsValid() || claims(m.link, z.Server.String(), z.Suffix)
	unrivalled := slices.Equal(slices.Sorted(maps.Keys(m.rivals(z.Suffix))), m.unsafe)
	return len(addresses) > 0 && claims(DeadLink, deadServer, z.Suffix) && serves && unrivalled
}

// claims reports whether systemd-resolved still has what claim told it.
func claims(link, server, suffix string) bool {
	has := func(setting, value string) bool {
		said, _ := command.Output("resolvectl", setting, link) // in doubt it is made again
		return slices.Contains(strings.Fields(strings.ReplaceAll(said, "~", "")), value)
	}
	return has("domain", suffix) && has("dns", server)
}

func (m *Manager) forget() error { return nil }
