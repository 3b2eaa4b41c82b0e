package proof

// Version 2's rows. Archives of its polls are checked by them, so they never change.
var (
	standardRowsV2 = []parameters{
		{8192, 128, 3072, 58, 12},
		{131072, 512, 8192, 61, 12},
		{524288, 1024, 16384, 61, 12},
	}
	toyRowsV2 = []parameters{
		{4096, 64, 512, 19, 8},
		{65536, 128, 1024, 18, 8},
	}
)
