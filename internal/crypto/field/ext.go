package field

// Ext is an element a[0] + a[1]·θ + a[2]·θ² of the cubic extension, where θ³ = 2.
type Ext [3]Element

// InBase reports whether a lies in the base field. It is for public values.
func (a Ext) InBase() bool { return a[1] == 0 && a[2] == 0 }

// Add returns a + b.
func (a Ext) Add(b Ext) Ext { return Ext{Add(a[0], b[0]), Add(a[1], b[1]), Add(a[2], b[2])} }

// Sub returns a - b.
func (a Ext) Sub(b Ext) Ext { return Ext{Sub(a[0], b[0]), Sub(a[1], b[1]), Sub(a[2], b[2])} }

// Scale returns c·a.
func (a Ext) Scale(c Element) Ext { return Ext{Mul(a[0], c), Mul(a[1], c), Mul(a[2], c)} }

// Mul returns a·b.
func (a Ext) Mul(b Ext) Ext {
	// Terms in θ³ and θ⁴ wrap around, doubled.
	twice1, twice2 := Add(b[1], b[1]), Add(b[2], b[2])
	return Ext{
		a.dot(b[0], twice2, twice1),
		a.dot(b[1], b[0], twice2),
		a.dot(b[2], b[1], b[0]),
	}
}

func (a *Ext) dot(x, y, z Element) Element {
	return wide{}.addProduct(a[0], x).addProduct(a[1], y).addProduct(a[2], z).reduce()
}

// MulColumns sets each column of dst to a times that column of m. Both have
// three rows, and they must not overlap.
func (a Ext) MulColumns(dst, m Matrix) {
	checkLengths(len(a), dst.Rows, m.Rows)
	checkLengths(dst.Cols, m.Cols)
	// The rows of the matrix that multiplies by a are runs of three of these.
	weights := []Element{a[2], a[1], a[0], Add(a[2], a[2]), Add(a[1], a[1])}
	for k := range a {
		kernels.combine(dst.Row(k), weights[2-k:5-k], m)
	}
}

// Powers sets the columns of dst, which has three rows, to 1, a, a², …. The
// inner products of a polynomial with those rows make up its value at a.
func (a Ext) Powers(dst Matrix) {
	checkLengths(len(a), dst.Rows)
	dst.Row(0)[0], dst.Row(1)[0], dst.Row(2)[0] = 1, 0, 0
	for done := 1; done < dst.Cols; done *= 2 {
		n := min(done, dst.Cols-done)
		a.MulColumns(dst.ColRange(done, done+n), dst.ColRange(0, n))
		a = a.Mul(a)
	}
}
