package osnet

import (
	"golang.zx2c4.com/wireguard/tun"

	"qmesh/internal/device/host/guard"
	"qmesh/internal/device/host/netplan"
)

// macOS has no guards, and so no TUN interface.

const defaultName = ""

type (
	linkState struct{}
	reader    interface {
		tun.Device
		Wake()
	}
)

func createTUN(string, int) (reader, string, error) { return nil, "", guard.ErrNone }

// Configure implements guard.Device.
func (*device) Configure(netplan.Plan) (int, error) { return 0, guard.ErrNone }
