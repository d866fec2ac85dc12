package osnet

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/windows"
	"golang.zx2c4.com/wireguard/tun"
	"golang.zx2c4.com/wireguard/windows/tunnel/winipcfg"

	"qmesh/internal/device/host/netplan"
)

const defaultName = "qmesh0"

// newTUN asks for the same GUID each time. Otherwise Windows takes each start for a new network, and forgets its firewall profile.
func newTUN(name string, mtu int) (tun.Device, error) {
	sum := sha256.Sum256([]byte(name))
	t, err := tun.CreateTUNWithRequestedGUID(name, &windows.GUID{Data1: 0x5e21c7a4, Data2: 0x90d3, Data3: 0x4b68, Data4: [8]byte(sum[:])}, mtu)
	if errors.Is(err, windows.ERROR_MOD_NOT_FOUND) || errors.Is(err, windows.ERROR_BAD_EXE_FORMAT) {
		return nil, fmt.Errorf("%w: put the amd64 wintun.dll from wintun.net beside qmesh.exe", err)
	}
	return t, err
}

func (d *device) luid() winipcfg.LUID {
	return winipcfg.LUID(d.current.Load().Device.(*tun.NativeTun).LUID())
}

func (d *device) index() (int, error) {
	row, err := d.luid().Interface()
	if err != nil {
		return 0, err
	}
	return int(row.InterfaceIndex), nil
}

func (d *device) setAddress(old, next netip.Addr) error {
	if old.IsValid() {
		if err := d.luid().DeleteIPAddress(netplan.Single(old)); err != nil && !errors.Is(err, windows.ERROR_NOT_FOUND) {
			return fmt.Errorf("take %s from %s: %w", old, d.name, err)
		}
	}
	if !next.IsValid() {
		return nil
	}
	if err := d.tune(); err != nil {
		return fmt.Errorf("set up %s: %w", d.name, err)
	}
	if err := d.luid().AddIPAddress(netplan.Single(next)); err != nil && !errors.Is(err, windows.ERROR_OBJECT_ALREADY_EXISTS) {
		return fmt.Errorf("give %s the address %s: %w", d.name, next, err)
	}
	return nil
}

// tune sets the MTU, and turns off the search for a duplicate address, during which the address cannot be used.
func (d *device) tune() error {
	row, err := d.luid().IPInterface(windows.AF_INET)
	if err != nil {
		return err
	}
	row.NLMTU, row.DadTransmits, row.RouterDiscoveryBehavior = uint32(d.mtu), 0, winipcfg.RouterDiscoveryDisabled
	row.UseAutomaticMetric, row.Metric = false, 0 // so that its routes win a tie
	return row.Set()
}

func (d *device) route(verb string, prefix netip.Prefix) error {
	if verb == "delete" {
		return d.luid().DeleteRoute(prefix, netip.IPv4Unspecified())
	}
	if err := d.luid().AddRoute(prefix, netip.IPv4Unspecified(), 0); !errors.Is(err, windows.ERROR_OBJECT_ALREADY_EXISTS) {
		return err
	}
	return nil
}
