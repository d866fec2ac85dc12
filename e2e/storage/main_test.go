// Package storage tests crashes, restored backups, and disks that fill, hang or hold a later release's data.
package storage

import (
	"testing"

	"qmesh/e2e/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
