package osdns

import (
	"fmt"

	"qmesh/internal/base/command"
)

// set adds a name resolution policy rule. One that a crash leaves affects
// only the mesh's names. The roster limits a suffix to letters, digits, hyphens and dots.
func (m *Manager) set(z zone) error {
	if err := m.forget(); err != nil || !z.Server.IsValid() {
		return err
	}
	return powershell(fmt.Sprintf("Add-DnsClientNrptRule -Namespace '.%s' -NameServers '%s' -Comment qmesh", z.Suffix, z.Server))
}

func (m *Manager) forget() error {
	return powershell("Get-DnsClientNrptRule | Where-Object Comment -eq qmesh | Remove-DnsClientNrptRule -Force")
}

func powershell(script string) error {
	return command.Run("powershell", "-NoProfile", "-NonInteractive", "-Command", script)
}

func (m *Manager) intact() bool { return true }
