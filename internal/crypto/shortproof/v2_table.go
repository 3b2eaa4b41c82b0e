package shortproof

// MaxCheckedV2 is the most entries that z may have in version 2.
const MaxCheckedV2 = 1 << 14

// Version 2's rows never change: its archives are verified by them.
var (
	standardV2 = []parameters{
		{2304, 32, 4096, 20, 11, 12},
		{3072, 39, 4096, 21, 12, 12},
		{MaxCheckedV2, 47, 4096, 22, 13, 12},
	}
	toyV2 = []parameters{
		{MaxCheckedV2, 32, 512, 9, 5, 8},
	}
)
