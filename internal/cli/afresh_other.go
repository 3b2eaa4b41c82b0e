//go:build !unix

package cli

import "errors"

func startAfresh() error { return errors.New("start it again") }
