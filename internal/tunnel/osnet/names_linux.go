package osnet

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// namesLink leads nowhere. systemd-resolved forgets a suffix with the interface that
	// claimed it, so this one, which outlives the daemon, claims it too.
	namesLink = "qmesh-names"
	// deadServer refuses at once.
	deadServer = "127.0.0.1:1"
)

func (n *names) set(z zone) error {
	if _, err := os.Stat("/run/systemd/resolve"); err != nil {
		return errors.New("systemd-resolved is not running")
	}
	err := makeNamesLink(z)
	if err == nil {
		err = claimSuffix(namesLink, z.Suffix, deadServer)
	}
	switch {
	case n.link == "":
		return err
	case !z.Server.IsValid():
		return cmp.Or(run("resolvectl", "revert", n.link), err)
	}
	return cmp.Or(claimSuffix(n.link, z.Suffix, z.Server.String()), err)
}

// claimSuffix overrides the machine's DNSOverTLS and DNSSEC, under which the mesh's names would fail.
func claimSuffix(link, suffix, server string) error {
	for _, setting := range [][2]string{{"domain", "~" + suffix}, {"default-route", "no"}, {"dnsovertls", "no"}, {"dnssec", "no"}, {"dns", server}} {
		if err := run("resolvectl", setting[0], link, setting[1]); err != nil {
			return err
		}
	}
	return nil
}

// makeNamesLink makes a bridge with no ports. systemd-resolved ignores a link that has no address.
func makeNamesLink(z zone) error {
	link := &netlink.Bridge{LinkAttrs: netlink.NewLinkAttrs()}
	link.Name = namesLink
	err := netlink.LinkAdd(link)
	if err == nil || errors.Is(err, unix.EEXIST) {
		err = cmp.Or(netlink.AddrReplace(link, &netlink.Addr{IPNet: ipNet(single(z.Spare)), Scope: unix.RT_SCOPE_SITE}), netlink.LinkSetUp(link))
	}
	if err != nil {
		return fmt.Errorf("make the interface %s: %w", namesLink, err)
	}
	return nil
}

func (n *names) intact() bool {
	link, err := netlink.LinkByName(namesLink)
	return err == nil && link.Attrs().Flags&net.FlagUp != 0
}

func (n *names) forget() error { return nil }
