// Package enrolment tests roll-outs by one-time codes.
package enrolment

import (
	"testing"

	"qmesh/e2e/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
