package rpc

import (
	"cmp"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// The bounds of a watch.
const (
	MinKeepalive  = 200 * time.Millisecond
	maxKeepalive  = 30 * time.Second
	MaxWatchedIDs = 4096
)

// CheckWatch refuses a watch that asks for too much, and returns the keepalive of any other.
func CheckWatch(request *api.WatchJobsRequest) (keepalive time.Duration, err error) {
	keepalive = cmp.Or(time.Duration(request.KeepaliveMs)*time.Millisecond, DefaultKeepalive)
	switch {
	case keepalive < MinKeepalive || keepalive > maxKeepalive:
		return 0, api.Refuse(api.Reason_REASON_MALFORMED, "the keepalive must be from %v to %v", MinKeepalive, maxKeepalive)
	case len(request.Ids) > MaxWatchedIDs:
		return 0, api.Refuse(api.Reason_REASON_TOO_LARGE, "a watch may name at most %d jobs", MaxWatchedIDs)
	}
	return keepalive, nil
}
