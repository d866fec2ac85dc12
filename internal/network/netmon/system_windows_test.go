package netmon

import (
	"fmt"
	"net"
	"testing"
)

func TestOnlyNameServersThatCanBeDialledAreListed(t *testing.T) {
	var r resolvers
	for _, server := range []string{"fec0:0:0:ffff::1", "fec0:0:0:ffff::2", "fec0:0:0:ffff::3", "fe80::1", "fd00::53", "169.254.0.53"} {
		r.addAdapterServer(net.ParseIP(server), 7)
	}
	if got := fmt.Sprint(r.servers); got != "[fe80::1%7 fd00::53 169.254.0.53]" {
		t.Errorf("it lists %s", got)
	}
}
