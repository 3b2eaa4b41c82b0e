package proof

import "github.com/quorumglass/quorumglass/internal/crypto/field"

// rowReduce brings m to reduced row echelon form and returns its rank.
func rowReduce(m [][]field.Element) (rank int) {
	for col := 0; col < len(m[0]) && rank < len(m); col++ {
		for i := rank + 1; i < len(m) && m[rank][col] == 0; i++ {
			m[rank], m[i] = m[i], m[rank]
		}
		pivot := m[rank][col:]
		if pivot[0] == 0 {
			continue
		}
		field.ScaleVec(pivot, pivot, field.Inv(pivot[0]))
		for i, row := range m {
			if i != rank && row[col] != 0 {
				field.ScaleAddVec(row[col:], pivot, field.Neg(row[col]))
			}
		}
		rank++
	}
	return rank
}

// coordinates returns the x, y and z in the base field with target = x·a + y·b + z·c.
func coordinates(target, a, b, c field.Ext) []field.Element {
	var system [][]field.Element
	for k := range extDegree {
		system = append(system, []field.Element{a[k], b[k], c[k], target[k]})
	}
	rowReduce(system)
	return []field.Element{system[0][3], system[1][3], system[2][3]}
}

// minimalPolynomial returns the monic cubic over the base field that is zero at ζ.
func minimalPolynomial(zeta field.Ext) []field.Element {
	square := zeta.Mul(zeta)
	return append(coordinates(field.Ext{}.Sub(square.Mul(zeta)), field.Ext{1}, zeta, square), 1)
}
