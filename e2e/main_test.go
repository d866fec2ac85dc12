// Package e2e tests the product on real daemons, through the lab.
package e2e

import (
	"testing"

	"qmesh/internal/proof/lab"
)

func TestMain(m *testing.M) {
	lab.Main()
	m.Run()
}
