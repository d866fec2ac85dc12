package osnet

import (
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

func TestAServerIsNotSoundedWhileItsLeaseIsNotCurrent(t *testing.T) {
	file := filepath.Join(t.TempDir(), "dhclient.leases")
	lease := "lease {\n  interface \"unplugged\";\n  fixed-address 192.168.1.77;\n  option domain-name-servers 192.168.1.9;\n}\n"
	if err := os.WriteFile(file, []byte(lease), 0o600); err != nil {
		t.Fatal(err)
	}
	usual := leases
	t.Cleanup(func() { leases = usual })
	leases = []string{file}

	modem := netip.MustParseAddr("192.168.1.9")
	if !fromDHCP(modem) {
		t.Error("a server that an old lease names would be asked through the tunnel")
	}
	if fromDHCP(modem.Next()) {
		t.Error("a server that no lease names would not be asked")
	}
	if len(byHand([]netip.Addr{modem})) == 0 {
		t.Error("an old lease opens its server on this LAN")
	}
}
