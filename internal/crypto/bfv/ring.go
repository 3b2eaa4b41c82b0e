package bfv

import (
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// A vector holds coefficients: those of a polynomial modulo X^N + 1, or any others.
type vector = []field.Element

// An nttPoly is a polynomial in NTT form, in which products go entry by entry.
type nttPoly []field.Element

// A publicPoly is a polynomial that is multiplied by often enough to keep
// both its NTT and that of its transpose.
type publicPoly struct {
	forward, transposed nttPoly
}

// newPublicPoly takes over the coefficients.
func newPublicPoly(coefficients vector) publicPoly {
	field.NTT(coefficients)
	return publicPoly{forward: coefficients, transposed: transpose(slices.Clone(coefficients))}
}

// drawPublicPoly draws a uniform polynomial that anyone can draw again.
func drawPublicPoly(profile Profile, state transcript.Chain) publicPoly {
	coefficients := make(vector, profile.Degree())
	state.Draw().Elements(coefficients)
	return newPublicPoly(coefficients)
}

// transpose turns p(X) into p(1/X) in place. Multiplying by the one is the
// transpose of multiplying by the other.
func transpose(p nttPoly) nttPoly {
	slices.Reverse(p)
	return p
}

// A ring does arithmetic on polynomials in pooled memory. The vectors that it
// returns live until Release, which wipes them, so they may hold secrets.
type ring struct {
	*field.Scratch
	degree int
}

// warmRings serve only the provers that have been warmed, which keep them.
var rings, warmRings field.Pool

func newRing(profile Profile) ring { return ring{rings.Get(), profile.Degree()} }

// another returns a ring from the same pool, for vectors that need not live as long as r's.
func (r ring) another() ring { return ring{r.Another(), r.degree} }

// ntt transforms the concatenation of parts, padded with zeros. The padding
// is the transpose of truncation.
func (r ring) ntt(parts ...vector) nttPoly {
	p := r.Vector(r.degree)
	at := 0
	for _, part := range parts {
		at += copy(p[at:], part)
	}
	field.NTT(p)
	return p
}

func (r ring) fromTrits(trits []int8) vector {
	v := r.Vector(len(trits))
	field.FromTrits(v, trits)
	return v
}

func (r ring) negated(v vector) vector {
	negated := r.Vector(len(v))
	field.NegVec(negated, v)
	return negated
}

// product returns the coefficients of a·b.
func (r ring) product(a, b nttPoly) vector {
	v := r.Vector(r.degree)
	sumProducts(v, term{a, b})
	return v
}

// A term is the product of two polynomials.
type term [2]nttPoly

// sumProducts sets dst to the coefficients of the sum of the terms.
func sumProducts(dst vector, first term, rest ...term) {
	field.MulVec(dst, first[0], first[1])
	for _, t := range rest {
		field.MulAddVec(dst, t[0], t[1])
	}
	field.InvNTT(dst)
}

// unpack decodes n elements, and says in its error what they were meant to be.
func (r ring) unpack(what string, n int, data []byte) (vector, error) {
	v := r.Vector(n)
	return v, unpack(what, v, data)
}

func unpack(what string, dst vector, data []byte) error {
	if want := field.PackedLen(len(dst)); len(data) != want {
		return fmt.Errorf("%w: %s has %d bytes, not %d", ErrMalformed, what, len(data), want)
	}
	if err := field.Unpack(dst, data); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrMalformed, what, err)
	}
	return nil
}

// sumPacked adds encoded vectors of n elements, and encodes the sum.
func sumPacked(profile Profile, what string, n int, terms [][]byte) ([]byte, error) {
	r := newRing(profile)
	defer r.Release()
	sum, next := r.Vector(n), r.Vector(n)
	for _, data := range terms {
		if err := unpack(what, next, data); err != nil {
			return nil, err
		}
		field.AddVec(sum, sum, next)
	}
	return field.AppendPacked(nil, sum), nil
}

// take cuts n entries off the front of v.
func take[T any](v *[]T, n int) []T {
	head := (*v)[:n:n]
	*v = (*v)[n:]
	return head
}
