//go:build !linux

package durable

import (
	"errors"
	"os"
)

func reserve(*os.File, int) error { return errors.ErrUnsupported }
