//go:build !unix

package mapped

import (
	"errors"
	"fmt"
)

// Open fails on this system.
func Open[T any](string, bool) (*T, error) {
	return nil, fmt.Errorf("the lab needs a Unix system: %w", errors.ErrUnsupported)
}

// Close has nothing to release.
func Close[T any](*T) error { return nil }
