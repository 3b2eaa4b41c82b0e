//go:build !linux

package blob

import "github.com/cockroachdb/pebble/v2/vfs"

func preferDirect(vfs.File) {}
