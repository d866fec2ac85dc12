package netmon

import "testing"

func TestAnIPv6NameServerIsListed(t *testing.T) {
	var r resolvers
	if r.addServer("fe80::1%eth0"); len(r.servers) != 1 {
		t.Error("it is left out")
	}
}
