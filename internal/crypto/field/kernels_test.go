//go:build unix

package field

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The other tests hold the kernels in use to the definitions. These hold every
// set that the machine can run to the portable one.

func eachVectorSet(t *testing.T, test func(t *testing.T, k kernelSet)) {
	for _, k := range vectorKernels() {
		t.Run(k.name, func(t *testing.T) { test(t, k) })
	}
}

// A fence says which end of a vector lies against an unmapped page.
type fence bool

const before, after fence = false, true

// fenced copies v to one end of a mapping, so that assembly which reads or
// writes past that end crashes the test.
func fenced[T any](t *testing.T, side fence, v []T) []T {
	page, size := os.Getpagesize(), len(v)*int(unsafe.Sizeof(v[0]))
	usable := (size/page + 1) * page
	memory, err := unix.Mmap(-1, 0, page+usable+page, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { unix.Munmap(memory) })
	if err := unix.Mprotect(memory[page:][:usable], unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	start := page
	if side == after {
		start += usable - size
	}
	moved := unsafe.Slice((*T)(unsafe.Pointer(&memory[start])), len(v))
	copy(moved, v)
	return moved
}

// kernelResults runs each kernel of a set on operands made from x and y.
func kernelResults(t *testing.T, side fence, k kernelSet, x, y []Element) map[string]any {
	const rows = 5
	n := len(x)
	a, b := fenced(t, side, x), fenced(t, side, y)
	left := AsMatrix(fenced(t, side, slices.Concat(x, y, y, x, x)), n)
	right := AsMatrix(fenced(t, side, slices.Concat(y, y, x, x, y)), n)
	trits := make([]int8, n)
	for i := range trits {
		trits[i] = int8(x[i])
	}
	raw := unsafe.Slice((*byte)(unsafe.Pointer(&a[0])), 8*n)
	packed := fenced(t, side, make([]byte, PackedLen(n)))
	products := fenced(t, side, make([]Element, rows*rows))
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
		"fromTrits":   func(dst []Element) { k.fromTrits(dst, fenced(t, side, trits)) },
		"combine":     func(dst []Element) { k.combine(dst, fenced(t, side, products[:rows]), left) },
		"sumProducts": func(dst []Element) { k.sumProducts(dst, left, right) },
		"unpack":      func(dst []Element) { results["in range"] = k.unpack(dst, packed) },
		"sample":      func(dst []Element) { results["sampled"] = k.sample(dst, raw) },
	} {
		dst := fenced(t, side, y)
		run(dst)
		results[name] = dst
	}
	return results
}

func compareKernels(t *testing.T, side fence, k kernelSet, x, y []Element) {
	got, want := kernelResults(t, side, k, x, y), kernelResults(t, side, portableKernels(), x, y)
	for name := range want {
		if !reflect.DeepEqual(got[name], want[name]) {
			t.Fatalf("%s %s differs on %d and %d", k.name, name, x, y)
		}
	}
}

func TestKernelsAgreeWithThePortableOnes(t *testing.T) {
	eachVectorSet(t, func(t *testing.T, k kernelSet) {
		for _, n := range testLengths() {
			t.Run("", func(t *testing.T) { // A subtest gives its mappings back.
				compareKernels(t, before, k, randomVector(n), randomVector(n))
				for _, x := range testVectors(n) {
					for _, y := range testVectors(n) {
						compareKernels(t, after, k, x, y)
					}
				}
			})
		}
	})
}

// hardProducts returns pairs whose product lies on or beside a point where an
// estimate rounds the other way: a multiple of Q/2, or of 2^50.
func hardProducts(n int) (x, y []Element) {
	for len(x) < n {
		a := rand.Uint64N(Q) | 1
		for _, product := range []Element{1, Q / 2, Q/2 + 1, Q - 1} {
			x, y = append(x, a%Q), append(y, Mul(product, Inv(a%Q)))
		}
		inverse := a // modulo 2^64, by Newton's method
		for range 5 {
			inverse *= 2 - a*inverse
		}
		for _, low := range []uint64{1, 1<<50 - 1, 1 << 50, 1<<50 + 1, elementMask} {
			x, y = append(x, a%Q), append(y, low*inverse&elementMask%Q)
		}
	}
	return x[:n], y[:n]
}

func TestKernelsAgreeWhereRoundingIsClose(t *testing.T) {
	eachVectorSet(t, func(t *testing.T, k kernelSet) {
		x, y := hardProducts(20000)
		compareKernels(t, after, k, x, y)
		// In the longest sums of one product, every rounding errs the same way.
		x, y = append(x[:36], Q-1, 0), append(y[:36], Q-1, 0)
		for i := range x {
			t.Run("", func(t *testing.T) {
				compareKernels(t, after, k, slices.Repeat(x[i:i+1], 2048), slices.Repeat(y[i:i+1], 2048))

				const cols = 17
				weights := slices.Repeat(x[i:i+1], maxProducts)
				a, b := AsMatrix(slices.Repeat(weights, cols), cols), AsMatrix(slices.Repeat(y[i:i+1], maxProducts*cols), cols)
				combined, products := make([]Element, cols), make([]Element, cols)
				k.combine(combined, weights, b)
				k.sumProducts(products, a, b)
				want := slices.Repeat([]Element{Mul(Mul(x[i], y[i]), maxProducts)}, cols)
				if !slices.Equal(combined, want) || !slices.Equal(products, want) {
					t.Fatalf("columns of %d times %d sum to %d and %d, want %d", x[i], y[i], combined, products, want[0])
				}
			})
		}
	})
}

func TestKernelsNoticeEachValueOutOfRange(t *testing.T) {
	const n = 27
	for _, k := range kernelSets() {
		for i := range n {
			for _, x := range []uint64{Q, elementMask} {
				v, got := randomVector(n), make([]Element, n)
				v[i] = x
				if k.unpack(got, bigPack(v)) {
					t.Errorf("%s unpacks %d at %d", k.name, x, i)
				}
				random, _ := binary.Append(nil, binary.LittleEndian, v)
				if kept := k.sample(got, random); !slices.Equal(got[:kept], slices.Delete(v, i, i+1)) {
					t.Errorf("%s does not skip just %d at %d", k.name, x, i)
				}
			}
		}
	}
}

func compareTransforms(t *testing.T, k kernelSet, d *Domain, vectors ...[]Element) {
	portable := portableKernels()
	for name, pair := range map[string][2]transform{
		"forward": {k.newForward(d), portable.newForward(d)},
		"inverse": {k.newInverse(d), portable.newInverse(d)},
	} {
		for _, v := range vectors {
			want := make([]Element, d.size)
			pair[1](want, v)
			for _, side := range []fence{before, after} {
				got, inPlace := fenced(t, side, make([]Element, d.size)), fenced(t, side, v)
				pair[0](got, fenced(t, side, v))
				pair[0](inPlace, inPlace)
				if !slices.Equal(got, want) || !slices.Equal(inPlace, want) {
					t.Fatalf("the %s %s transform of size %d differs on node %d", k.name, name, d.size, d.node)
				}
			}
		}
	}
}

func TestTransformsAgreeWithThePortableOnes(t *testing.T) {
	eachVectorSet(t, func(t *testing.T, k kernelSet) {
		for size := minNTT; size <= maxNTT; size *= 2 {
			for _, index := range []int{0, rand.IntN(maxNTT / size), maxNTT/size - 1} {
				d, vectors := Block(maxNTT, size, index), testVectors(size)
				// Edge values should come out of a transform, as well as go in.
				coefficients, values := make([]Element, size), make([]Element, size)
				newInverse(d)(coefficients, vectors[1])
				newForward(d)(values, vectors[1])
				compareTransforms(t, k, d, append(vectors, coefficients, values)...)
			}
		}
	})
}

func FuzzKernels(f *testing.F) {
	x, y := hardProducts(18)
	for _, seed := range [][]Element{edges, slices.Concat(x, y)} {
		data, _ := binary.Append(nil, binary.LittleEndian, seed)
		f.Add(data, uint16(len(seed)))
	}
	f.Fuzz(func(t *testing.T, data []byte, shape uint16) {
		var v []Element
		for ; len(data) >= 8; data = data[8:] {
			v = append(v, binary.LittleEndian.Uint64(data)%Q)
		}
		if len(v) < 2 {
			return
		}
		half, size := len(v)/2, minNTT<<(shape%4)
		d := Block(maxNTT, size, int(shape/4)%(maxNTT/size))
		for _, k := range vectorKernels() {
			compareKernels(t, shape%2 == 0, k, v[:half], v[half:][:half])
			compareTransforms(t, k, d, slices.Repeat(v, size/len(v)+1)[:size])
		}
	})
}
