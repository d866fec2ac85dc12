package guards

import (
	"strings"
	"testing"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// The phone's Wi-Fi has the numbers of a subnet that is routed after its file was made. Its gateway is in a private block, beyond the Wi-Fi's router.
func TestUnderWGQuickALaterSubnetWinsOverTheWiFisOwn(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft", "wireguard-go", "wg", "wg-quick")
	m := ns.NewMesh(t, 1)
	wifi, clinic := ns.NewSwitch(t), ns.NewSwitch(t)
	router := m.NewHost("router").Plug(wifi, "192.168.77.1/24")
	router.Shell("sysctl -w net.ipv4.ip_forward=1; nft 'table ip nat { chain c { type nat hook postrouting priority 100; oifname eth0 masquerade; }; }'")
	phone, stranger := ns.NewHost(t, "phone").Plug(wifi, "192.168.77.2/24"), ns.NewHost(t, "stranger").Plug(wifi, "192.168.77.9/24")
	phone.Shell("ip route add default via 192.168.77.1")
	clear := rig.Counter(stranger, "prerouting", "th dport 104")
	stranger.Echo(":53")
	phone.Echo(":22")
	m.Change("phone", "add", "phone", "--via", "gateway")
	phone.Write("qphone.conf", m.Gateway.Qmesh("phone", "show", "phone.phone", "--wg-quick")+"\n")
	before := phone.Run("ip", "rule")
	t.Cleanup(func() { _, _ = phone.Try("ip", "link", "del", "qphone") }) // which ends its wireguard-go
	phone.Shell("wg-quick up ./qphone.conf >log 2>&1 || { cat log; false; }")

	m.Gateway.Plug(clinic, "192.168.77.1/24").Shell("sysctl -w net.ipv4.ip_forward=1")
	archive := ns.NewHost(t, "archive").Plug(clinic, "192.168.77.9/24")
	archive.Shell("ip route add default via 192.168.77.1")
	archive.Echo(":104")
	m.Change("route", "add", "gateway", "192.168.77.0/24")
	for _, network := range []string{"tcp", "udp"} {
		rig.MustEcho(t, phone, network, "192.168.77.9:104", 1000)
	}
	rig.MustEcho(t, phone, "udp", "192.168.77.9:53", 100)
	rig.MustEcho(t, stranger, "tcp", "192.168.77.2:22", 1000)
	if clear() != 0 {
		t.Errorf("%d packets reached the stranger", clear())
	}
	phone.Shell("wg-quick down ./qphone.conf")
	if after := phone.Run("ip", "rule"); strings.TrimSpace(after) != strings.TrimSpace(before) {
		t.Errorf("these rules are left:\n%s", after)
	}
}
