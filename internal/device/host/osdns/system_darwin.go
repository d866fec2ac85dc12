package osdns

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// resolverDir holds a file for each suffix. One that a crash leaves affects only the mesh's names.
const resolverDir = "/etc/resolver"

func (m *Manager) set(z zone) error {
	if err := m.forget(); err != nil || !z.Server.IsValid() {
		return err
	}
	if err := os.MkdirAll(resolverDir, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(resolverDir, z.Suffix), fmt.Appendf(nil, "nameserver %s\n", z.Server), 0o644)
}

func (m *Manager) forget() error {
	if !m.applied.Server.IsValid() {
		return nil
	}
	if err := os.Remove(filepath.Join(resolverDir, m.applied.Suffix)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (m *Manager) intact() bool { return true }
