package field

import (
	"fmt"
	"testing"
)

func BenchmarkNTT(b *testing.B) {
	for _, n := range []int{128, 512, 2048} {
		v, d := randomVector(n), Block(n, n, 0)
		b.Run(fmt.Sprint("forward/", n), func(b *testing.B) {
			for b.Loop() {
				d.Evaluate(v, v)
			}
		})
		b.Run(fmt.Sprint("inverse/", n), func(b *testing.B) {
			for b.Loop() {
				d.Interpolate(v, v)
			}
		})
	}
}

// BenchmarkKernels gives each kernel 2,048 elements, or products, to work on.
func BenchmarkKernels(b *testing.B) {
	const n = 2048
	dst, x, y := randomVector(n), randomVector(n), randomVector(n)
	packed := AppendPacked(nil, x)
	for _, kernel := range []struct {
		name string
		run  func()
	}{
		{"AddVec", func() { AddVec(dst, x, y) }},
		{"MulVec", func() { MulVec(dst, x, y) }},
		{"ScaleAddVec", func() { ScaleAddVec(dst, x, y[0]) }},
		{"Dot", func() { Dot(x, y) }},
		{"Combine", func() { Combine(dst[:n/16], y[:16], AsMatrix(x, n/16)) }},
		{"SumProducts", func() { SumProducts(dst[:n/16], AsMatrix(x, n/16), AsMatrix(y, n/16)) }},
		{"Pack", func() { AppendPacked(packed[:0], x) }},
		{"Unpack", func() { Unpack(dst, packed) }},
	} {
		b.Run(kernel.name, func(b *testing.B) {
			for b.Loop() {
				kernel.run()
			}
		})
	}
}
