// Package scenario describes a run of the lab, and expands that description
// into the same devices, traffic and timed steps on every machine.
package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"time"

	"go.yaml.in/yaml/v3"
)

// Version is the version of the scenario format.
const Version = 1

// Limits on a scenario.
const (
	MaxFileSize = 1 << 20
	MaxDevices  = 130_000
	MaxAdmins   = 100
	MaxEntries  = 1_000_000
	MaxLogged   = 130_000
	MaxSteps    = 100_000
)

// A Scenario is the content of a scenario file. Only Sites is required.
type Scenario struct {
	Version int    `yaml:"version"`
	Name    string `yaml:"name"`
	// Seed decides every key and every random choice.
	Seed uint64 `yaml:"seed"`

	Admins int           `yaml:"admins"` // default 9, named admin1 and up
	Quorum int           `yaml:"quorum"` // default a majority
	Lease  time.Duration `yaml:"lease"`  // default 2 minutes

	History History `yaml:"history"`
	Sites   []Site  `yaml:"sites"`
	Devices []Setup `yaml:"devices"`

	// MachineCores is how many each machine has, for sharing out the devices that have cores of their own. The default is 8.
	MachineCores uint8 `yaml:"machine_cores"`

	// ColdStart starts every daemon at once, instead of the gateways first.
	ColdStart bool `yaml:"cold_start"`
	// UnlistedHubs leaves the hubs out of the log, so that they are known only by their own records.
	UnlistedHubs bool `yaml:"unlisted_hubs"`
	// DeclaredUplinks starts each hub with its site's rate as --uplink, and lists it with the weight that follows from that.
	DeclaredUplinks bool `yaml:"declared_uplinks"`

	Traffic []Traffic `yaml:"traffic"`
	Steps   []Step    `yaml:"steps"`
	Random  []Random  `yaml:"random"`
	// Duration is when the run ends. The default is 5 s after the last step.
	Duration time.Duration `yaml:"duration"`
	// Limits hold for the whole run.
	Limits Limits `yaml:"limits"`
	// Swarm holds the limits that only `qmesh-lab swarm` judges.
	Swarm SwarmLimits `yaml:"swarm"`
	// Expect names the verdicts that the run must put to the test.
	Expect []string `yaml:"expect"`
}

// Limits are the most that some figures may be. A zero sets none.
type Limits struct {
	// CutOff is for every connected device, and BusyCutOff for one that is carrying traffic.
	CutOff     time.Duration `yaml:"cut_off"`
	BusyCutOff time.Duration `yaml:"busy_cut_off"`
	// Flows is the longest that a flow of probes may be silent while the network joins its ends.
	Flows time.Duration `yaml:"flows"`
}

func (l Limits) check() error {
	if min(l.CutOff, l.BusyCutOff, l.Flows) < 0 {
		return errors.New("limits can't be negative")
	}
	return nil
}

// MembersPerEntry is how many of History.Members one entry adds.
const MembersPerEntry = 5000

// Enrolments returns how many entries make the Members, Removed, Rules and Subnets. They come first, and every device holds them.
func (h History) Enrolments() int {
	entries := func(devices int) int { return (devices + MembersPerEntry - 1) / MembersPerEntry }
	n := entries(h.Members) + 2*entries(h.Removed)
	if h.Rules > 0 || h.Subnets {
		n++
	}
	return n
}

// History is the log that exists before the run.
type History struct {
	// Entries is its least length.
	Entries int `yaml:"entries"`
	// Authority is how many of the entries that every device that is behind
	// lacks are authority entries.
	Authority int `yaml:"authority"`
	// Members is how many more members there are, in the log only. They are spread over the sites' networks.
	Members int `yaml:"members"`
	// Removed is how many devices the log has added and removed again.
	Removed int `yaml:"removed"`
	// Rules is how many rules each site's first network has. They stop no flow between its members.
	Rules int `yaml:"rules"`
	// Subnets gives each such network a subnet behind a gateway, with no machines in it.
	Subnets bool `yaml:"subnets"`
}

// A Site is a LAN behind one uplink. Its devices are NAME-gateway, which is a
// voucher, then NAME-1, NAME-2 and so on.
type Site struct {
	Name string `yaml:"name"`
	// Count, if set, makes that many sites: NAME1, NAME2 and so on.
	Count int `yaml:"count"`
	// Devices is the size of each site, gateway included.
	Devices int `yaml:"devices"`
	// Spread, from 0 to 1, is how far a site's size may lie from Devices, as a
	// fraction of it. The total stays Count times Devices.
	Spread float64 `yaml:"spread"`
	// NoGateway leaves the site with no voucher.
	NoGateway bool `yaml:"no_gateway"`
	// Alone gives the site a machine to itself, if there is one to spare and nobody signs there.
	Alone bool `yaml:"alone"`
	// Networks are those of each device. The default is one, named as the site.
	Networks []string `yaml:"networks"`
	Uplink   Uplink   `yaml:"uplink"`
	// TCPEndpoint is one more TCP port that the gateway listens on and advertises, such as 443.
	TCPEndpoint uint16 `yaml:"tcp_endpoint"`
}

// A Setup says how some devices start.
type Setup struct {
	On   Selector `yaml:"on"`
	Pick int      `yaml:"pick"` // only this many of them, drawn by the seed
	// Networks are added to the site's.
	Networks []string `yaml:"networks"`
	// Behind is how many entries of the history the device lacks.
	Behind int `yaml:"behind"`
	// Joining devices are not in the log, and have no state until a join step.
	Joining bool `yaml:"joining"`
	// Off devices wait for a start step.
	Off bool `yaml:"off"`
	// OwnDisk puts the state on a file system of its own, which power loss and
	// a full disk need. Steps in the scenario that need it imply it.
	OwnDisk bool `yaml:"own_disk"`
	// NoBattery resets the wall clock to 1970 at each loss of power.
	NoBattery bool `yaml:"no_battery"`
	// Threads is how many cores the daemon may use. The default is 2.
	Threads uint8 `yaml:"threads"`
	// CPU is the share of one core that the daemon gets once the steps begin, such as 0.04.
	CPU float64 `yaml:"cpu"`
	// Cores is how many cores the daemon has to itself.
	Cores uint8 `yaml:"cores"`
}

// Load reads a scenario file.
func Load(name string) (Scenario, error) {
	file, err := os.Open(name)
	if err != nil {
		return Scenario{}, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, MaxFileSize+1))
	if err != nil {
		return Scenario{}, err
	}
	s, err := Decode(text)
	if err == nil && s.Version != Version {
		err = fmt.Errorf("this lab reads scenarios that say 'version: %d'", Version)
	}
	if err != nil {
		return Scenario{}, fmt.Errorf("%s: %w", name, err)
	}
	s.Name = cmp.Or(s.Name, filepath.Base(name))
	return s, nil
}

// Decode reads a scenario, and refuses fields that it does not know.
func Decode(text []byte) (Scenario, error) {
	if len(text) > MaxFileSize {
		return Scenario{}, fmt.Errorf("a scenario has at most %d bytes", MaxFileSize)
	}
	var s Scenario
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(&s); errors.Is(err, io.EOF) {
		return Scenario{}, errors.New("the scenario is empty")
	} else if err != nil {
		return Scenario{}, fmt.Errorf("not a scenario: %w", err)
	}
	for {
		var rest Scenario
		if err := decoder.Decode(&rest); errors.Is(err, io.EOF) {
			return s, nil
		} else if err != nil || !reflect.ValueOf(rest).IsZero() {
			return Scenario{}, errors.New("a file holds one scenario, and this goes on after a '---' line")
		}
	}
}
