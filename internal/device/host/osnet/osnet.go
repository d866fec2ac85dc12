// Package osnet is the TUN interface, and the kernel's connections through it.
package osnet

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"qmesh/internal/device/host/guard"
)

// An Interface is the TUN interface, with the guards that keep the mesh's traffic from leaving any other way.
type Interface struct {
	*device
	*guard.Guards
}

// Open creates the interface, with no address. An empty name takes the system's default.
func Open(name string, mtu int, cfg guard.Config) (*Interface, error) {
	d, err := openDevice(cmp.Or(name, defaultName), mtu)
	if errors.Is(err, os.ErrPermission) {
		return nil, fmt.Errorf("create the TUN interface: %w; run as root or an administrator, or use --userspace", err)
	} else if err != nil {
		return nil, fmt.Errorf("create the TUN interface: %w; choose another --interface, or use --userspace", err)
	}
	guards, err := guard.New(d, cfg)
	if err != nil {
		d.Close()
		return nil, err
	}
	return &Interface{d, guards}, nil
}

// Close removes the interface. The guards stay.
func (i *Interface) Close() error { return i.Guards.Close() }
