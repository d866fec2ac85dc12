//go:build !unix

package wan

import (
	"errors"
	"fmt"
)

func mapTable(string, bool) (*table, error) {
	return nil, fmt.Errorf("the lab's network needs a Unix system: %w", errors.ErrUnsupported)
}

func unmapTable(*table) error { return nil }
