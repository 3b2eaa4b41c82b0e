package field

// A kernelSet holds the hot loops. The exported function of the same name says
// what each does, and checks the lengths first. All sets give the same results.
type kernelSet struct {
	name string

	addVec, subVec, mulVec, mulAddVec func(dst, a, b []Element)
	scaleVec, scaleAddVec             func(dst, a []Element, c Element)
	tritDefects                       func(dst, a []Element)
	fromTrits                         func(dst []Element, trits []int8)

	dot         func(a, b []Element) Element // of at most maxProducts
	dots        func(dst, a, b Matrix)
	combine     func(dst, weights []Element, m Matrix)
	sumProducts func(dst []Element, a, b Matrix)

	pack   func(dst []byte, v []Element)
	unpack func(dst []Element, src []byte) (inRange bool)
	sample func(dst []Element, random []byte) int

	newForward, newInverse func(*Domain) transform
}

// kernels is the set in use. It does not change once the package is initialized.
var kernels kernelSet

func init() { kernels = kernelSets()[0] }

// kernelSets lists the sets that can run here, the fastest first.
func kernelSets() []kernelSet { return append(vectorKernels(), portableKernels()) }

func portableKernels() kernelSet {
	return kernelSet{
		name: "portable",

		addVec: addVec, subVec: subVec, mulVec: mulVec, mulAddVec: mulAddVec,
		scaleVec: scaleVec, scaleAddVec: scaleAddVec, tritDefects: tritDefects, fromTrits: fromTrits,
		dot: dot, dots: dots, combine: combine, sumProducts: sumProducts,
		pack: pack, unpack: unpack, sample: sample,
		newForward: newForward, newInverse: newInverse,
	}
}
