// Package fence keeps on disk which addresses are the mesh's, so that they stay protected while no daemon runs or the log cannot be read.
package fence

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"net/netip"
	"os"
	"path/filepath"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/host/netplan"
)

const (
	fenceFile    = "fence"
	fenceVersion = 1
	// spareFile sets room aside for a fence that a full disk refuses. That is written over it, behind a checksum.
	spareFile = "fence-spare"
	// spareRoom is what it holds beyond twice the fence.
	spareRoom = 16 << 10
)

// State is the file that says which addresses are the mesh's when the log cannot.
type State struct {
	Version int                   `json:"version"`
	Fence   netplan.Fence         `json:"fence,omitzero"`
	Memory  policy.Memory         `json:"memory,omitzero"`
	Phones  map[wire.Key]Endpoint `json:"phones,omitempty"`
	// Stamps is the ceiling of the dates on calls to phones.
	Stamps int64 `json:"stamps,omitempty"`
}

// An Endpoint is where a gateway can call one of its phones after a restart.
type Endpoint struct {
	Via  wire.Key       `json:"via,omitzero"`
	Addr netip.AddrPort `json:"addr"`
	// Dials is the gateway key that the phone knows. Releases up to 66a9f5b0 saved only Identity, its place among the gateway's keys.
	Dials    wire.TunnelKey `json:"dials,omitzero"`
	Identity int            `json:"identity,omitempty"`
}

// Load returns the fence that the daemon last saved in a state directory. A device that has
// lost its fence gets the one that its daemon would begin with, even beside an error.
func Load(dir string) (netplan.Fence, error) {
	saved, err := Read(dir)
	if saved.Fence.Lifted || saved.Fence.Empty() && !holdsDevice(dir) {
		return saved.Fence, err
	}
	return UntilAdmitted(dir, saved.Fence), err
}

func holdsDevice(dir string) bool {
	_, err := store.LoadIdentity(dir)
	return err == nil
}

// Read returns all that the file holds. It is empty if there is no file, or dir is "".
func Read(dir string) (State, error) {
	name := filepath.Join(dir, fenceFile)
	data, err := store.ReadFile(name)
	if dir == "" || data == nil && err == nil {
		return State{Version: fenceVersion}, nil
	}
	var saved State
	if err == nil {
		saved, err = decode(data)
	}
	if err != nil {
		return State{}, fmt.Errorf("read %s: %w", name, err)
	}
	if spare, held := loadSpare(dir), saved.Fence.Since; spare.Fence.Since.Device == held.Device && spare.Fence.Since.Position > held.Position {
		return spare, nil
	}
	return saved, nil
}

func decode(data []byte) (saved State, err error) {
	if err = json.Unmarshal(data, &saved); err == nil && saved.Version != fenceVersion {
		err = fmt.Errorf("%w: version %d", wire.ErrNeedsUpgrade, saved.Version)
	}
	return saved, err
}

func lineSum(data []byte) []byte { return fmt.Appendf(nil, "%08x", crc32.ChecksumIEEE(data)) }

// loadSpare returns the zero value if the spare is unused or torn.
func loadSpare(dir string) State {
	text, _ := store.ReadFile(filepath.Join(dir, spareFile)) // there may be none
	line, _, _ := bytes.Cut(text, []byte("\n"))
	sum, data, _ := bytes.Cut(line, []byte(" "))
	if spare, err := decode(data); err == nil && bytes.Equal(sum, lineSum(data)) {
		return spare
	}
	return State{}
}

// save fails on a full disk, although the spare then holds the fence.
func (s State) save(dir string) error {
	data, err := json.Marshal(s)
	if err != nil {
		return err
	}
	err = store.WriteFile(filepath.Join(dir, fenceFile), append(data, '\n'))
	spare := filepath.Join(dir, spareFile)
	if err == nil && loadSpare(dir).Version != 0 { // it could be dated later than a fence that is lifted
		return overwrite(spare, []byte("\n"))
	}
	if !s.Fence.Address.IsValid() {
		return err
	}
	if err != nil {
		_ = overwrite(spare, fmt.Appendf(nil, "%s %s\n", lineSum(data), data)) // the first error says it all
		return err
	}
	if info, err := os.Stat(spare); err != nil || info.Size() < int64(2*len(data)+spareRoom/2) {
		return store.WriteFile(spare, bytes.Repeat([]byte("\n"), 2*len(data)+spareRoom))
	}
	return nil
}

// overwrite replaces the start of a file in place, unless it is there already.
func overwrite(name string, data []byte) error {
	if held, err := store.ReadFile(name); err != nil || bytes.HasPrefix(held, data) {
		return err
	}
	f, err := os.OpenFile(name, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Sync(), f.Close())
}
