//go:build !linux

package usage

import "errors"

func ownCores() []int { return nil }

func setCores(int, []int) error { return errors.ErrUnsupported }
