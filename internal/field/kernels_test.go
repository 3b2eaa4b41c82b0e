//go:build unix

package field

import (
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The other tests hold the kernels in use to the definitions. These hold them
// to the portable ones, so one run on a machine with AVX-512 covers both sets.

// fenced copies v to the very end of a mapping, so that assembly which reads
// or writes past the end crashes the test.
func fenced[T any](t *testing.T, v []T) []T {
	page, size := os.Getpagesize(), len(v)*int(unsafe.Sizeof(v[0]))
	usable := (size/page + 1) * page
	memory, err := unix.Mmap(-1, 0, usable+page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { unix.Munmap(memory) })
	if err := unix.Mprotect(memory[usable:], unix.PROT_NONE); err != nil {
		t.Fatal(err)
	}
	moved := unsafe.Slice((*T)(unsafe.Pointer(&memory[usable-size])), len(v))
	copy(moved, v)
	return moved
}

// kernelResults runs each kernel of a set on operands made from x and y.
func kernelResults(t *testing.T, k kernelSet, x, y []Element) map[string]any {
	const rows = 5
	n := len(x)
	a, b := fenced(t, x), fenced(t, y)
	left := AsMatrix(fenced(t, slices.Concat(x, y, y, x, x)), n)
	right := AsMatrix(fenced(t, slices.Concat(y, y, x, x, y)), n)
	trits := make([]int8, n)
	for i := range trits {
		trits[i] = int8(x[i])
	}
	raw := unsafe.Slice((*byte)(unsafe.Pointer(&a[0])), 8*n)
	packed := fenced(t, make([]byte, PackedLen(n)))
	products := fenced(t, make([]Element, rows*rows))
	k.pack(packed, a)
	k.dots(AsMatrix(products, rows), left, right)

	tail := max(0, n-maxProducts)
	results := map[string]any{"pack": packed, "dots": products, "dot": k.dot(a[tail:], b[tail:])}
	for name, run := range map[string]func(dst []Element){
		"addVec":      func(dst []Element) { k.addVec(dst, a, b) },
		"subVec":      func(dst []Element) { k.subVec(dst, a, b) },
		"mulVec":      func(dst []Element) { k.mulVec(dst, a, b) },
		"mulAddVec":   func(dst []Element) { k.mulAddVec(dst, a, b) },
		"scaleVec":    func(dst []Element) { k.scaleVec(dst, a, b[0]) },
		"scaleAddVec": func(dst []Element) { k.scaleAddVec(dst, a, b[0]) },
		"tritDefects": func(dst []Element) { k.tritDefects(dst, a) },
		"fromTrits":   func(dst []Element) { k.fromTrits(dst, fenced(t, trits)) },
		"combine":     func(dst []Element) { k.combine(dst, fenced(t, products[:rows]), left) },
		"sumProducts": func(dst []Element) { k.sumProducts(dst, left, right) },
		"unpack":      func(dst []Element) { results["in range"] = k.unpack(dst, packed) },
		"sample":      func(dst []Element) { results["sampled"] = k.sample(dst, raw) },
	} {
		dst := fenced(t, y)
		run(dst)
		results[name] = dst
	}
	return results
}

func TestKernelsAgreeWithThePortableOnes(t *testing.T) {
	for _, n := range testLengths() {
		t.Run("", func(t *testing.T) { // A subtest gives its mappings back.
			for _, x := range testVectors(n) {
				for _, y := range testVectors(n) {
					got, want := kernelResults(t, kernels, x, y), kernelResults(t, portableKernels(), x, y)
					for name := range want {
						if !reflect.DeepEqual(got[name], want[name]) {
							t.Fatalf("%s differs on %d and %d", name, x, y)
						}
					}
				}
			}
		})
	}
}

func TestTransformsAgreeWithThePortableOnes(t *testing.T) {
	for size := minNTT; size <= maxNTT; size *= 2 {
		for _, index := range []int{0, rand.IntN(maxNTT / size), maxNTT/size - 1} {
			d, portable := Block(maxNTT, size, index), portableKernels()
			for name, pair := range map[string][2]transform{
				"forward": {kernels.newForward(d), portable.newForward(d)},
				"inverse": {kernels.newInverse(d), portable.newInverse(d)},
			} {
				for _, v := range testVectors(size) {
					got, inPlace, want := fenced(t, make([]Element, size)), fenced(t, v), make([]Element, size)
					pair[0](got, fenced(t, v))
					pair[0](inPlace, inPlace)
					if pair[1](want, v); !slices.Equal(got, want) || !slices.Equal(inPlace, want) {
						t.Fatalf("the %s transforms of size %d differ on block %d", name, size, index)
					}
				}
			}
		}
	}
}
