package bfv

import (
	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// extendShares takes the values of polynomials at 0, 1, …, one row for each, and
// returns their values at 1…members. The polynomials have the least degree that fits.
func extendShares(r ring, first field.Matrix, members int) field.Matrix {
	points := make([]int, first.Rows)
	for j := range points {
		points[j] = j
	}
	shares := r.Matrix(members, first.Cols)
	for j := 1; j <= members; j++ {
		if j < first.Rows {
			copy(shares.Row(j-1), first.Row(j))
		} else {
			field.Combine(shares.Row(j-1), lagrangeAt(j, points), first)
		}
	}
	return shares
}

// parityWeights returns λ_j·j^d in row j = 0…n and column d = 0…n - t. Values
// at 0…n lie on a polynomial of degree below t exactly if they are orthogonal
// to every column.
func parityWeights(r ring, members, threshold int) field.Matrix {
	weights := r.Matrix(members+1, members-threshold+1)
	for j := 0; j <= members; j++ {
		differences := field.Element(1)
		for l := 0; l <= members; l++ {
			if l != j {
				differences = field.Mul(differences, field.FromInt(int64(j-l)))
			}
		}
		row := weights.Row(j)
		field.Powers(row, field.Element(j))
		field.ScaleVec(row, row, field.Inv(differences))
	}
	return weights
}

// lagrangeAt returns the weights that take a polynomial's values at distinct points to its value at x.
func lagrangeAt(x int, points []int) vector {
	weights := make(vector, len(points))
	for i, j := range points {
		numerator, denominator := field.Element(1), field.Element(1)
		for _, l := range points {
			if l != j {
				numerator = field.Mul(numerator, field.FromInt(int64(l-x)))
				denominator = field.Mul(denominator, field.FromInt(int64(l-j)))
			}
		}
		weights[i] = field.Mul(numerator, field.Inv(denominator))
	}
	return weights
}
