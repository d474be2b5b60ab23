package descriptors

import "testing"

func TestDivideLimit(t *testing.T) {
	for _, expected := range []Budget{
		{Limit: 256, StoreFiles: 64, Workers: 8, Connections: 48},
		{Limit: 1024, StoreFiles: 256, Workers: 32, Connections: 192},
		{Limit: 4096, StoreFiles: 256, Workers: 128, Connections: 1536},
		{Limit: 8192, StoreFiles: 256, Workers: 256, Connections: 3328},
	} {
		if actual := divideLimit(expected.Limit); actual != expected {
			t.Errorf("budget is %+v; expected %+v", actual, expected)
		}
	}
}
