package tunnel

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/osnet"
)

const (
	fenceFile    = "fence"
	fenceVersion = 1
	// spareFile sets room aside for a fence that a full disk refuses. That is written over it, behind a checksum.
	spareFile = "fence-spare"
	// spareRoom is what it holds beyond twice the fence.
	spareRoom = 16 << 10
)

// savedFence is the file that says which addresses are the mesh's when the log cannot.
type savedFence struct {
	Version int                   `json:"version"`
	Fence   osnet.Fence           `json:"fence,omitzero"`
	Memory  policy.Memory         `json:"memory,omitzero"`
	Phones  map[wire.Key]sighting `json:"phones,omitempty"`
}

// LoadFence returns the fence that the daemon last saved in a state directory. It is zero unless that daemon ran on TUN.
func LoadFence(dir string) (osnet.Fence, error) {
	saved, err := loadFence(dir)
	if err != nil || saved.Fence.Empty() {
		return saved.Fence, err
	}
	return untilAdmitted(dir, saved.Fence), nil
}

func loadFence(dir string) (savedFence, error) {
	name := filepath.Join(dir, fenceFile)
	data, err := os.ReadFile(name)
	if dir == "" || errors.Is(err, fs.ErrNotExist) {
		return savedFence{Version: fenceVersion}, nil
	}
	var saved savedFence
	if err == nil {
		saved, err = decodeFence(data)
	}
	if err != nil {
		return savedFence{}, fmt.Errorf("read %s: %w", name, err)
	}
	if spare, held := loadSpare(dir), saved.Fence.Since; spare.Fence.Since.Device == held.Device && spare.Fence.Since.Position > held.Position {
		return spare, nil
	}
	return saved, nil
}

func decodeFence(data []byte) (saved savedFence, err error) {
	if err = json.Unmarshal(data, &saved); err == nil && saved.Version != fenceVersion {
		err = fmt.Errorf("%w: version %d", wire.ErrNeedsUpgrade, saved.Version)
	}
	return saved, err
}

func lineSum(data []byte) []byte { return fmt.Appendf(nil, "%08x", crc32.ChecksumIEEE(data)) }

// loadSpare returns the zero value if the spare is unused or torn.
func loadSpare(dir string) savedFence {
	text, _ := os.ReadFile(filepath.Join(dir, spareFile)) // there may be none
	line, _, _ := bytes.Cut(text, []byte("\n"))
	sum, data, _ := bytes.Cut(line, []byte(" "))
	if spare, err := decodeFence(data); err == nil && bytes.Equal(sum, lineSum(data)) {
		return spare
	}
	return savedFence{}
}

// save fails on a full disk, although the spare then holds the fence.
func (s savedFence) save(dir string) error {
	data, err := json.Marshal(s)
	if err != nil {
		return err
	}
	err = store.WriteFile(filepath.Join(dir, fenceFile), append(data, '\n'))
	spare := filepath.Join(dir, spareFile)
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
	if held, err := os.ReadFile(name); err != nil || bytes.HasPrefix(held, data) {
		return err
	}
	f, err := os.OpenFile(name, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Sync(), f.Close())
}
