//go:build !unix && !js

package store

import (
	"errors"
	"os"
)

// reopenForWriting is not needed where no disk fails with EROFS.
func reopenForWriting(*os.File) (*os.File, error) { return nil, errors.ErrUnsupported }
