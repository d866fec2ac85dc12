package osnet

import (
	"fmt"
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
