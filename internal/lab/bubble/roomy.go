package bubble

import "github.com/cockroachdb/pebble/v2/vfs"

// roomy is the machine's disk, which always says that it is empty. A box keeps a part of its disk free,
// so a test would otherwise depend on what else the machine holds.
type roomy struct{ vfs.FS }

func (roomy) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const size = 1 << 40
	return vfs.DiskUsage{AvailBytes: size, TotalBytes: size}, nil
}
