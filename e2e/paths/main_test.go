// Package paths tests how devices reach each other through NATs, firewalls, proxies and relays.
package paths

import (
	"testing"

	"qmesh/e2e/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
