//go:build !purego

package field

import "golang.org/x/sys/cpu"

// vectorKernels lists the sets in assembly that this processor can run, the
// fastest first. GODEBUG=cpu.avx512f=off and cpu.avx2=off each take one away,
// and building with -tags purego takes both.
func vectorKernels() (sets []kernelSet) {
	x86 := &cpu.X86
	if x86.HasAVX512F && x86.HasAVX512DQ && x86.HasAVX512BW && x86.HasAVX512IFMA && x86.HasAVX512VBMI && x86.HasBMI2 {
		sets = append(sets, avx512Kernels())
	}
	if x86.HasAVX2 && x86.HasFMA {
		sets = append(sets, avx2Kernels())
	}
	return sets
}
