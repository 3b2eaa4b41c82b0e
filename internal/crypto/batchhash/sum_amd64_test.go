//go:build unix && !purego

package batchhash

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// fence moves b's messages up against an unmapped page, before them or after,
// so that a kernel which strays that way crashes the test.
func fence(t *testing.T, b *Batch, after bool) { b.buffer = fenced(t, b.buffer, after) }

func fenced(t *testing.T, data []byte, after bool) []byte {
	page := os.Getpagesize()
	usable := (len(data)/page + 1) * page
	memory, err := unix.Mmap(-1, 0, page+usable+page, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { unix.Munmap(memory) })
	room := memory[page:][:usable]
	if err := unix.Mprotect(room, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	if after {
		room = room[usable-len(data):]
	}
	return room[:copy(room, data)]
}

func checkEachKernel(t *testing.T, b *Batch, count int) {
	for _, k := range kernels {
		got := make([]Digest, count)
		b.sumWith(k, got)
		for lane := range got {
			if want := sha256.Sum256(b.Message(lane)); got[lane] != want {
				t.Fatalf("%d at once, message %d of %d, %x: got %x, want %x", k, lane, count, b.Message(lane), got[lane], want)
			}
		}
	}
}

func TestEachKernelAgreesWithTheStandardLibrary(t *testing.T) {
	for _, size := range testSizes() {
		for _, after := range []bool{false, true} {
			b := New(size)
			fence(t, &b, after)
			for count := range Lanes + 1 {
				for lane := range count {
					rand.Read(b.Message(lane))
				}
				checkEachKernel(t, &b, count)
			}
		}
	}
}

func TestColumnsAgreeWithTheStandardLibrary(t *testing.T) {
	const stride = Lanes + 3
	for rows := 1; rows <= 70; rows++ {
		for _, prefixSize := range []int{1, 5, 17} {
			c := NewColumns(prefixSize, rows)
			if c == nil {
				return // this processor hashes columns as it does other messages
			}
			room := fenced(t, make([]byte, len(c.words)*wordSize*Lanes), true)
			c.words = unsafe.Slice((*laneWords)(unsafe.Pointer(&room[0])), len(c.words))
			for _, after := range []bool{false, true} { // and the second must find nothing left of the first
				data := fenced(t, make([]byte, 8*((rows-1)*stride+Lanes)), after)
				entries := unsafe.Slice((*uint64)(unsafe.Pointer(&data[0])), len(data)/8)
				for i := range entries {
					rand.Read(data[8*i:][:entrySize])
				}
				var got, want [Lanes]Digest
				for lane := range want {
					message := make([]byte, prefixSize)
					rand.Read(message)
					c.SetPrefix(lane, message[0], message[1:])
					for row := range rows {
						message = append(message, data[8*(row*stride+lane):][:entrySize]...)
					}
					want[lane] = sha256.Sum256(message)
				}
				if c.Sum(&got, entries, stride); got != want {
					t.Fatalf("%d rows after %d bytes: got %x, want %x", rows, prefixSize, got, want)
				}
			}
		}
	}
}

func TestGODEBUGTurnsOffTheSHAInstructions(t *testing.T) {
	t.Setenv("GODEBUG", "cpu.avx512f=off,cpu.sha=off")
	if hasSHA() {
		t.Error("they are still on")
	}
}

func FuzzKernels(f *testing.F) {
	f.Add([]byte("a message"), uint8(9))
	f.Add(make([]byte, 56*Lanes), uint8(Lanes-1))
	f.Fuzz(func(t *testing.T, data []byte, last uint8) {
		count := 1 + int(last%Lanes)
		b := New(len(data) / count)
		for lane := range count {
			data = data[copy(b.Message(lane), data):]
		}
		checkEachKernel(t, &b, count)
	})
}

func BenchmarkKernels(b *testing.B) {
	for _, k := range kernels {
		for _, size := range []int{37, 843} {
			b.Run(fmt.Sprintf("%d at once/%d", k, size), func(b *testing.B) {
				batch, digests := New(size), make([]Digest, Lanes)
				for b.Loop() {
					batch.sumWith(k, digests)
				}
			})
		}
	}
}
