package crowd

import "time"

// These costs were measured on one core: journal/voters-wait-at-two.md. Where gateways share their cores with the boxes, a store is the rest of all nodes' work.
var (
	Apart  = Costs{Handshake: 500 * time.Microsecond, Stub: 310 * time.Microsecond, Refused: 600 * time.Microsecond, Upload: time.Millisecond}
	Shared = Costs{Handshake: Apart.Handshake, Stub: Apart.Stub, Refused: Apart.Refused, Upload: Apart.Upload, Store: 1600 * time.Microsecond}
)

// Times returns the costs on a machine that is slower by some factor.
func (c Costs) Times(factor float64) Costs {
	for _, cost := range []*time.Duration{&c.Handshake, &c.Stub, &c.Refused, &c.Upload, &c.Store, &c.Moot} {
		*cost = time.Duration(float64(*cost) * factor)
	}
	return c
}

// Dip is for boxes that run at some part of their rate between two times.
func Dip(perSecond, part float64, from, until time.Duration) func(time.Duration) float64 {
	return func(now time.Duration) float64 {
		if from <= now && now < until {
			return perSecond * part
		}
		return perSecond
	}
}

// All is for gateways that all behave so between two times.
func All(conduct Conduct, from, until time.Duration) func(int, time.Duration) Conduct {
	return func(_ int, now time.Duration) Conduct {
		if from <= now && now < until {
			return conduct
		}
		return Sound
	}
}

// Rate returns the receipts in a second, between two whole seconds.
func (o Outcome) Rate(from, until time.Duration) float64 {
	sum := 0
	for second := int(from.Seconds()); second < min(int(until.Seconds()), len(o.Receipts)); second++ {
		sum += o.Receipts[second]
	}
	return float64(sum) / (until - from).Seconds()
}
