// Package verifiertest runs the second verifier, web/verifier, on the vectors and on
// real polls. Package audit's tests give it their forgeries.
package verifiertest
