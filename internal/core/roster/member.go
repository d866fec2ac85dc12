package roster

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"qmesh/internal/base/wire"
)

// Limits on the membership. An addition past one does nothing. None applies to a removal.
const (
	MaxMembers        = 200_000
	MaxNetworks       = 4_000
	MaxAdmins         = 100
	MaxVouchers       = 2 * MaxNetworks // a gateway and a standby for each: see Roster.VoucherLimit
	MaxRules          = 1_000           // in one network
	MaxMemberNetworks = 2_000
	MaxTags           = 64
	MaxRoutes         = 64
)

// The reasons why part of a change has no effect.
const (
	ErrBadName   wire.Refusal = "bad-name"
	ErrTaken     wire.Refusal = "taken"
	ErrRemoved   wire.Refusal = "removed"
	ErrNotMember wire.Refusal = "not-a-member"
	ErrLimit     wire.Refusal = "over-limit"
	ErrLockout   wire.Refusal = "lockout"
	ErrInvalid   wire.Refusal = "invalid-change"
)

// A Member is a device in the log. A roster shares its members, so never change one.
type Member struct {
	Key    wire.Key       `cbor:"1,keyasint"`
	Tunnel wire.TunnelKey `cbor:"2,keyasint"`
	// Name is unique in the organisation.
	Name string `cbor:"3,keyasint"`
	// Addr is the IPv4 overlay address. Apply assigns it, and never gives one out twice.
	Addr netip.Addr `cbor:"4,keyasint,omitzero"`
	// Networks lists the device's home network first.
	Networks []string `cbor:"5,keyasint,omitempty"`
	Tags     []string `cbor:"6,keyasint,omitempty"`
	// Via is the gateway of a stock WireGuard phone, and zero for a device that runs qmesh.
	Via wire.Key `cbor:"7,keyasint,omitzero"`
	// Routes are the subnets behind this device.
	Routes []netip.Prefix `cbor:"8,keyasint,omitempty"`
	// Expires ends its tunnels. It stays in the log, so that an edit can give them back.
	Expires Expiry `cbor:"9,keyasint,omitempty" json:",omitempty"`
	// StandsBy is the gateway whose subnets and phones this device can carry too. Only an edit sets it, or Shared.
	StandsBy wire.Key `cbor:"10,keyasint,omitzero" json:",omitzero"`
	// Shared are the addresses in a gateway's subnets that move between it and its standby.
	Shared []netip.Addr `cbor:"11,keyasint,omitempty" json:",omitempty"`
	// Owner is the person who has the device. No access follows from it.
	Owner string `cbor:"12,keyasint,omitempty" json:",omitempty"`
	// Dials holds the gateway keys that a phone's settings may name: that of the gateway behind which it was put, and then
	// those of that one's heirs. Apply sets it, from PhoneFormat on. It is empty if they are unknown.
	Dials []wire.TunnelKey `cbor:"13,keyasint,omitempty" json:",omitempty" meter:"-"`
	// Era dates a gateway's calls to its phones after those of every machine that has had its keys. Apply sets it, from PhoneFormat on.
	Era uint64 `cbor:"14,keyasint,omitempty" json:",omitempty" meter:"-"`
}

// Phone reports whether m runs only WireGuard, and so has no daemon.
func (m *Member) Phone() bool { return m.Via != wire.Key{} }

// In reports whether m belongs to a network.
func (m *Member) In(network string) bool { return slices.Contains(m.Networks, network) }

// Shares reports whether m and o have a network in common.
func (m *Member) Shares(o *Member) bool { return slices.ContainsFunc(m.Networks, o.In) }

// PhoneKey names a phone in the log. It follows from the WireGuard key, so a
// removed phone cannot return.
func PhoneKey(t wire.TunnelKey) wire.Key { return wire.Key(wire.Digest("phone/1", t)) }

// MaxName is the length of a DNS label.
const MaxName = 63

func isLabel(name string) bool {
	return name != "" && strings.Trim(name, "-") == name && strings.TrimLeft(name, "abcdefghijklmnopqrstuvwxyz0123456789-") == ""
}

// CheckName accepts the name of a device, network, tag or admin: one lower-case DNS label.
func CheckName(name string) error {
	if len(name) > MaxName || !isLabel(name) {
		return fmt.Errorf("%w: %.70q: use 1 to %d lower-case letters, digits and inner hyphens", ErrBadName, name, MaxName)
	}
	return nil
}

func checkNames(what string, names []string, limit int) error {
	if len(names) > limit {
		return fmt.Errorf("%w: more than %d %s", ErrLimit, limit, what)
	}
	for i, name := range names {
		if err := CheckName(name); err != nil {
			return err
		}
		if slices.Contains(names[:i], name) {
			return fmt.Errorf("%w: %s is listed twice", ErrInvalid, name)
		}
	}
	return nil
}

func checkPrefix(p netip.Prefix) error {
	unicast := p.Addr().Is4() && p.Addr().IsGlobalUnicast()
	if !p.IsValid() || !unicast || p != p.Masked() || p.Bits() < 8 {
		return fmt.Errorf("%w: %s is not an IPv4 unicast subnet of /8 or smaller, such as 192.168.10.0/24", ErrInvalid, p)
	}
	return nil
}

// check covers what needs no roster to judge.
func (m *Member) check() error {
	if len(m.Networks) == 0 {
		return fmt.Errorf("%w: a device needs a network", ErrInvalid)
	}
	if len(m.Routes) > MaxRoutes {
		return fmt.Errorf("%w: more than %d routes", ErrLimit, MaxRoutes)
	}
	if m.Phone() && (m.Key != PhoneKey(m.Tunnel) || len(m.Routes) > 0) {
		return fmt.Errorf("%w: a phone is named by its WireGuard key, and has no routes", ErrInvalid)
	}
	if m.IsStandby() && len(m.Routes) > 0 {
		return fmt.Errorf("%w: a standby carries its gateway's routes and has none of its own, so give the route to the gateway", ErrInvalid)
	}
	for _, route := range m.Routes {
		if err := checkPrefix(route); err != nil {
			return err
		}
	}
	if err := checkNames("networks", m.Networks, MaxMemberNetworks); err != nil {
		return err
	}
	if err := checkNames("tags", m.Tags, MaxTags); err != nil {
		return err
	}
	return cmp.Or(CheckName(m.Name), CheckOwner(m.Owner))
}
