package records

// A proxy's pass is its giver's voter number at a generation of its own kind. The registrar signs that into
// the pass, and each row has it. When such passes end is in the roll's record, so that a meeting can run late.

const proxyBits = vacantBits - 1

// IsProxy reports whether a pass of this generation ends with its roll's proxies.
func IsProxy(generation uint32) bool { return generation&vacantBits == proxyBits }

// AsProxy returns the generation for a proxy, given the one that [NextGeneration] has for the member's own pass.
func AsProxy(next uint32) uint32 { return next&^vacantBits | proxyBits }

// HaveProxiesEnded reports whether a roll's end for them has come. That is 0 if it has never had one.
func HaveProxiesEnded(endMs, nowMs int64) bool { return endMs != 0 && endMs <= nowMs }

// HasLapsed reports whether a pass is a proxy that can cast no more in a poll. One that lasts until
// the close lasts until the seal, so that no outage can cost it a ballot that came in time.
func HasLapsed(generation uint32, endMs, closesMs, nowMs int64) bool {
	return IsProxy(generation) && HaveProxiesEnded(endMs, nowMs) && endMs < closesMs
}
