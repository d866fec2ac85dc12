// Package hostconf holds what a machine's owner has said about its local networks, with 'qmesh local'.
// An address alone cannot show which of two networks with the same numbers is meant, so the guards open nothing on a guess.
package hostconf

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"qmesh/internal/base/store"
)

const (
	fileName = "local"
	// MaxEntries bounds each list, and so the rules that it can cause.
	MaxEntries = 64
)

// Settings are the owner's word. The zero value opens nothing.
type Settings struct {
	// DNS holds the addresses at which a name server is the local network's, although the mesh has the same address.
	DNS     []netip.Prefix `json:"dns,omitempty"`
	Subnets []Subnet       `json:"subnets,omitempty"`
}

// A Subnet is some routed hosts, and the name of the only link that leads to them.
type Subnet struct {
	Hosts netip.Prefix `json:"hosts"`
	Link  string       `json:"link"`
}

// OpensDNS reports whether a name server is the local network's.
func (s Settings) OpensDNS(server netip.Addr) bool {
	return slices.ContainsFunc(s.DNS, func(p netip.Prefix) bool { return p.Contains(server) })
}

// SubnetOf returns the narrowest entry that holds a host.
func (s Settings) SubnetOf(host netip.Addr) (found Subnet, ok bool) {
	for _, subnet := range s.Subnets {
		if subnet.Hosts.Contains(host) && subnet.Hosts.Bits() > found.Hosts.Bits() {
			found, ok = subnet, true
		}
	}
	return found, ok
}

func (s Settings) check() error {
	if max(len(s.DNS), len(s.Subnets)) > MaxEntries {
		return fmt.Errorf("at most %d name servers and %[1]d subnets may be local", MaxEntries)
	}
	all := slices.Clone(s.DNS)
	for _, subnet := range s.Subnets {
		all = append(all, subnet.Hosts)
	}
	for _, p := range all {
		if !p.Addr().Is4() || p != p.Masked() {
			return fmt.Errorf("%s is no IPv4 address or subnet", p)
		}
	}
	return nil
}

// Load reads a state directory's settings. It finds none if there is no file, or dir is "".
func Load(dir string) (s Settings, err error) {
	name := filepath.Join(dir, fileName)
	data, err := os.ReadFile(name)
	if dir == "" || errors.Is(err, fs.ErrNotExist) {
		return Settings{}, nil
	} else if err != nil {
		return Settings{}, err
	}
	if err = json.Unmarshal(data, &s); err == nil {
		err = s.check()
	}
	if err != nil {
		return Settings{}, fmt.Errorf("%s is damaged (%w): delete it, and run 'qmesh local' again for each entry", name, err)
	}
	return s, nil
}

// Save replaces a state directory's settings. A running daemon or watch finds them by itself.
func (s Settings) Save(dir string) error {
	if err := s.check(); err != nil {
		return err
	}
	data, _ := json.Marshal(s) // any prefix has a text
	name := filepath.Join(dir, fileName)
	defer store.ShareOwner(dir, name)
	return store.WriteFile(name, append(data, '\n'))
}

// A File is a state directory's settings, for a process that keeps running.
type File struct {
	Dir string

	mu   sync.Mutex
	last Settings
}

// Read returns the settings. Beside an error it returns the last that it could read.
func (f *File) Read() (Settings, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	s, err := Load(f.Dir)
	if err == nil {
		f.last = s
	}
	return f.last, err
}
