package host

import "math"

// FreeGauge is [FreeBytes] for a metric. It reads NaN while the folder cannot be reached.
func FreeGauge(dir string) func() float64 {
	return func() float64 {
		free, err := FreeBytes(dir)
		if err != nil {
			return math.NaN()
		}
		return float64(free)
	}
}
