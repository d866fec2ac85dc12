package chaintest

import (
	"crypto/ecdh"
	"crypto/sha256"
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

func derive(seed uint64, use, name string) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "chaintest %d %s %s", seed, use, name))
}

// KeySeed returns the Ed25519 seed of the admin or device with a name.
func KeySeed(seed uint64, name string) [32]byte { return derive(seed, "key", name) }

// Key returns the key of the admin or device with a name.
func Key(seed uint64, name string) wire.PrivateKey { return wire.KeyFromSeed(KeySeed(seed, name)) }

// TunnelKey returns a device's WireGuard key.
func TunnelKey(seed uint64, name string) *ecdh.PrivateKey {
	scalar := derive(seed, "tunnel", name)
	key, err := ecdh.X25519().NewPrivateKey(scalar[:])
	check(err)
	return key
}

// AdminName names the i-th admin, counting from 0.
func AdminName(i int) string { return fmt.Sprint("admin", i+1) }

// A Device describes a member. Its keys follow from its name.
type Device struct {
	Name     string
	Networks []string
	Tags     []string
	Voucher  bool
	// Via names the gateway of a stock WireGuard phone.
	Via string
}

// Member returns what to put in a change so as to add the device.
func (d Device) Member(seed uint64) roster.Member {
	m := roster.Member{
		Key: Key(seed, d.Name).Public(), Tunnel: wire.TunnelKey(TunnelKey(seed, d.Name).PublicKey().Bytes()),
		Name: d.Name, Networks: d.Networks, Tags: d.Tags,
	}
	if d.Via != "" {
		m.Key, m.Via = roster.PhoneKey(m.Tunnel), Key(seed, d.Via).Public()
	}
	return m
}

// Clinics describes sites of equal size. Site 1 is the network clinic-1, with the
// voucher clinic-1-gateway and the devices clinic-1-device-1 and so on.
func Clinics(sites, devicesPerSite int) (devices []Device) {
	for site := 1; site <= sites; site++ {
		network := fmt.Sprint("clinic-", site)
		devices = append(devices, Device{Name: network + "-gateway", Networks: []string{network}, Voucher: true})
		for i := 1; i < devicesPerSite; i++ {
			devices = append(devices, Device{Name: fmt.Sprint(network, "-device-", i), Networks: []string{network}})
		}
	}
	return devices
}

// A CheapSigner makes signatures that anyone could, and that only CheapScheme
// accepts. They stand in for Ed25519 where nobody tries to forge.
type CheapSigner wire.Key

// Public implements wire.Signer.
func (c CheapSigner) Public() wire.Key { return wire.Key(c) }

// Sign implements wire.Signer.
func (c CheapSigner) Sign(message []byte) (wire.Sig, error) {
	var sig wire.Sig
	sum := sha256.Sum256(message)
	copy(sig[copy(sig[:], c[:]):], sum[:])
	return sig, nil
}

// CheapScheme is the wire.Scheme of CheapSigner.
func CheapScheme(claims []wire.Claim) bool {
	for _, claim := range claims {
		if sig, _ := CheapSigner(claim.Key).Sign(claim.Message); sig != claim.Sig {
			return false
		}
	}
	return true
}

// Grown returns Clinics that were enrolled one at a time, so that each took an entry, with nine admins.
func Grown(format uint64, sites, devicesPerSite int) *Org {
	devices := Clinics(sites, devicesPerSite)
	o := New(Spec{Seed: 1, Admins: 9, Format: format, Devices: devices[:devicesPerSite]})
	for clinic := range slices.Chunk(devices[devicesPerSite:], devicesPerSite) {
		o.Append(o.Add(clinic...))
	}
	return o
}
