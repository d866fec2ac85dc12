package osnet

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyALinksLastLeaseCountsAndOnlyWhileItHasTheAddress(t *testing.T) {
	lease := func(link, address, server string) string {
		return fmt.Sprintf("lease {\n  interface %q;\n  fixed-address %s;\n  option domain-name-servers %s;\n  expire never;\n}\n", link, address, server)
	}
	has := func(link, address string) bool { return link == "eth0" && address == "192.168.1.77" }
	home := lease("eth0", "192.168.1.77", "192.168.1.1")
	for text, want := range map[string]string{
		lease("eth0", "192.168.1.20", "192.168.1.9") + home: "[192.168.1.1]",
		lease("eth0", "192.168.1.77", "192.168.1.9") + home: "[192.168.1.1]",
		home + lease("eth1", "192.168.1.77", "192.168.1.9"): "[192.168.1.1]",
		home + lease("eth0", "192.168.1.20", "192.168.1.9"): "[]",
		"DNS=192.168.1.8 192.168.1.9\n":                     "[192.168.1.8 192.168.1.9]",
	} {
		if got := fmt.Sprint(serversIn(currentLeases(text, has))); got != want {
			t.Errorf("%s offers %s, want %s", text, got, want)
		}
	}
}

func TestAServerThatHasAnsweredThroughTheTunnelIsOpenOnlyWhileACurrentLeaseNamesIt(t *testing.T) {
	file, usual := filepath.Join(t.TempDir(), "leases"), leases
	t.Cleanup(func() { leases = usual })
	leases = []string{file}
	servers := []netip.Addr{netip.MustParseAddr("192.168.1.9")}
	const old = "lease {\n  interface \"unplugged\";\n  fixed-address 192.168.1.77;\n  option domain-name-servers 192.168.1.9;\n}\n"
	for lease, current := range map[string]bool{old: false, "DNS=10.0.0.1\n": false, "DNS=192.168.1.9\n": true} {
		if err := os.WriteFile(file, []byte(lease), 0o600); err != nil {
			t.Fatal(err)
		}
		n := lan("10.0.0.5/24", "10.0.0.1", "192.168.1.9")
		if n.Leased, n.ByHand = byOrigin(servers); (n.Leased != nil) != current || (n.ByHand == nil) != current {
			t.Errorf("under %q, %v is leased and %v named by hand", lease, n.Leased, n.ByHand)
		}
		k := keeper{fence: fence(2, 4), local: n}
		if sounded := k.doubtful(Learned{}, clinicsLayout(2, 4)) != nil; sounded == current {
			t.Errorf("under %q, a server that has yet to answer is sounded: %v", lease, sounded)
		}
		closes := func(l Learned) bool { return NewPlan(fence(2, 4), n, Situation{Learned: l}).closes(servers[0]) }
		if closes(Learned{Answered: servers}) == current {
			t.Errorf("under %q, a server that has answered is closed: %v", lease, current)
		}
		if !closes(Learned{NameServers: servers}) {
			t.Errorf("%q opens a server that has been on a proved link", lease)
		}
	}
}

func TestAServerThatTheDHCPClientIsSetToUseIsNamedByHand(t *testing.T) {
	lease, settings := filepath.Join(t.TempDir(), "lease"), filepath.Join(t.TempDir(), "settings")
	usualLeases, usualSettings := leases, clientSettings
	t.Cleanup(func() { leases, clientSettings = usualLeases, usualSettings })
	leases, clientSettings = []string{lease}, []string{settings}
	for text, want := range map[string]bool{
		"static domain_name_servers=192.168.1.9 9.9.9.9":                          true,
		"supersede domain-name-servers 192.168.1.9;":                              true,
		"prepend domain-name-servers 9.9.9.9, 192.168.1.9;":                       true,
		"request domain-name-servers;\n#prepend domain-name-servers 192.168.1.9;": false,
	} {
		if err := errors.Join(os.WriteFile(lease, []byte("nameserver 192.168.1.9\n"), 0o600), os.WriteFile(settings, []byte(text), 0o600)); err != nil {
			t.Fatal(err)
		}
		if leased, byHand := byOrigin([]netip.Addr{netip.MustParseAddr("192.168.1.9")}); (byHand != nil) != want || (leased == nil) != want {
			t.Errorf("with %q, %v is leased and %v named by hand", text, leased, byHand)
		}
	}
}
