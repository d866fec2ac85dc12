//go:build !unix

package cli

import (
	"context"
	"errors"

	"qmesh/internal/people/desk"
)

func becomeOwner(string) error { return nil }

func (*app) deskFront(*desk.Site, func(error)) desk.StartFront { return nil }

func serveDeskFront(context.Context, *desk.Site) error { return errors.ErrUnsupported }
