package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A NAT says how a site is seen from outside.
type NAT string

// The kinds of NAT. The empty one is Public.
const (
	Public  NAT = "public"
	EasyNAT NAT = "easy" // one outside port for each device
	HardNAT NAT = "hard" // a new outside port for each destination
)

// An Uplink is a site's link to the rest. The zero value is a perfect one.
type Uplink struct {
	// Delay and Jitter apply in each direction, so a round trip between two
	// sites takes twice the sum of their delays.
	Delay  time.Duration `yaml:"delay"`
	Jitter time.Duration `yaml:"jitter"`
	// Loss is the fraction of packets lost in each direction, and Burst the
	// mean length of a burst of loss.
	Loss  float64       `yaml:"loss"`
	Burst time.Duration `yaml:"burst"`
	// Kbit is the bandwidth in kilobits a second, and Queue the longest wait for it.
	// KbitUp and KbitDown replace it in one direction.
	Kbit     int           `yaml:"kbit"`
	KbitUp   int           `yaml:"kbit_up"`
	KbitDown int           `yaml:"kbit_down"`
	Queue    time.Duration `yaml:"queue"`
	MTU      int           `yaml:"mtu"`

	NAT        NAT           `yaml:"nat"`
	NATTimeout time.Duration `yaml:"nat_timeout"`
	// Forward has the NAT pass the gateway's ports on to it.
	Forward bool `yaml:"forward"`
	// TCPOnly blocks UDP. TCPPort, if set, is the only port that it lets out.
	TCPOnly bool   `yaml:"tcp_only"`
	TCPPort uint16 `yaml:"tcp_port"`
	// Family is ipv4, which is the default, ipv6 or dual.
	Family string `yaml:"family"`
}

// Open reports whether anyone can send to the site's gateway.
func (u Uplink) Open() bool { return (!u.translates() || u.Forward) && !u.TCPOnly }

func (u Uplink) translates() bool { return u.NAT != "" && u.NAT != Public }

// Lossy reports whether small packets may be lost on the link, or with a relay that it needs.
func (u Uplink) Lossy() bool {
	return u.Loss > 0 || max(u.Kbit, u.KbitUp, u.KbitDown) > 0 || u.translates() || u.TCPOnly
}

func (u Uplink) check() error {
	switch {
	case min(u.Delay, u.Jitter, u.Burst, u.Queue, u.NATTimeout) < 0 || min(u.Kbit, u.KbitUp, u.KbitDown, u.MTU) < 0:
		return errors.New("an uplink's figures can't be negative")
	case !(u.Loss >= 0 && u.Loss <= 1):
		return errors.New("'loss' is a fraction from 0 to 1")
	case u.NAT != "" && u.NAT != Public && u.NAT != EasyNAT && u.NAT != HardNAT:
		return fmt.Errorf("'nat' is public, easy or hard, not %.40q", u.NAT)
	case u.Forward && !u.translates():
		return errors.New("'forward' needs 'nat: easy' or 'nat: hard'")
	case !slices.Contains([]string{"", "ipv4", "ipv6", "dual"}, u.Family):
		return fmt.Errorf("'family' is ipv4, ipv6 or dual, not %.40q", u.Family)
	}
	return nil
}
