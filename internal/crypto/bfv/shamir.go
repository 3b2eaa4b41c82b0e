package bfv

import (
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// shamirShares shares each entry of secret with a random polynomial of degree
// threshold - 1. Row j - 1 of the result holds the values at j.
func shamirShares(r ring, random *transcript.Stream, secret vector, members, threshold int) field.Matrix {
	coefficients := r.Matrix(threshold, len(secret))
	copy(coefficients.Row(0), secret)
	for d := 1; d < threshold; d++ {
		random.Elements(coefficients.Row(d))
	}
	shares, powers := r.Matrix(members, len(secret)), r.Vector(threshold)
	for j := 1; j <= members; j++ {
		field.Powers(powers, field.Element(j))
		field.Combine(shares.Row(j-1), powers, coefficients)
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

// lagrangeAtZero returns the weights that take a polynomial's values at distinct points to its value at 0.
func lagrangeAtZero(points []int) vector {
	weights := make(vector, len(points))
	for i, j := range points {
		numerator, denominator := field.Element(1), field.Element(1)
		for _, l := range points {
			if l != j {
				numerator = field.Mul(numerator, field.Element(l))
				denominator = field.Mul(denominator, field.FromInt(int64(l-j)))
			}
		}
		weights[i] = field.Mul(numerator, field.Inv(denominator))
	}
	return weights
}
