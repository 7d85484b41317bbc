package compare

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"regexp"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
)

func encoded[T any](values ...T) string {
	data, _ := binary.Append(nil, binary.LittleEndian, values)
	return string(data)
}

func TestFiles(t *testing.T) {
	rules := Rules{Tolerance: 1e-6, Ignore: []*regexp.Regexp{regexp.MustCompile(`^begun.*m$`)}}
	for _, c := range []struct {
		kernel, native string
		values         contract.Type
		differences    int
		first          string
	}{
		{"depth  9.9999999 m\n", "depth 10.0000000 m\r\n\r\n", "", 0, ""},
		{"-0.00,1e+05", " 0.00,1e+005", "", 0, ""},
		{"begun 1 am\nwet 20", "wet 20\nbegun 3 pm\r\n", "", 0, ""},
		{"\nwet 20\ndry 5", "wet 1170\ndry 6", "", 2, "kernel line 2: \"wet 20\"\nnative line 1: \"wet 1170\""},
		{"node J10000000", "node J10000001", "", 1, ""},
		{"peak;1,5", "peak;1,05", "", 1, ""},
		{"1.200,5", "1.200,05", "", 1, ""},
		{"12345.6710000.00", "12345.6710099.00", "", 1, ""},
		{"100000000,5", "100000000,6", "", 1, ""},
		{"3,0.99999999,2.5,7", "3,1.00000000,2.5,7", "", 0, ""},
		{"1 2", "12", "", 1, ""},
		{"1", "-1", "", 1, ""},
		{"nan", "1", "", 1, ""},
		{"inf", "1e308", "", 1, ""},
		{"a\n", "a\nb\nc", "", 2, "kernel has no more lines"},
		{"\x00 1", "\x00\t1", "", 1, "at byte 1"},
		{encoded(0, 1+1e-9), encoded(0, 1.0), contract.F64, 0, ""},
		{encoded(1, 2, 3.0), encoded(1, 2.1, math.NaN()), contract.F64, 2, "at byte 8, the kernel has 2, and the native build 2.1"},
		{encoded(1.0), encoded(1.0) + "x", contract.F64, 1, "wrote 8 bytes, and the native build 9"},
		{encoded[int64](1 << 60), encoded[int64](1<<60 + 1), contract.I64, 1, ""},
	} {
		if v := rules.Files([]byte(c.kernel), []byte(c.native), c.values); v.Differences != c.differences || !strings.Contains(v.First, c.first) {
			t.Errorf("%q against %q gave %+v", c.kernel, c.native, v)
		}
	}
}

func FuzzFiles(f *testing.F) {
	f.Add([]byte("a 1.5e3\n\n-2"), []byte("a 1500\r\n1e999"))
	f.Add([]byte(encoded(math.MaxFloat64)), []byte(encoded(-math.MaxFloat64)))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		var exact Rules
		if v := exact.Files(a, a, ""); v.Differences > 0 {
			t.Errorf("a file differs from itself: %+v", v)
		}
		for _, values := range []contract.Type{"", contract.I64, contract.F64} {
			v, mirrored := exact.Files(a, b, values), exact.Files(b, a, values)
			if _, err := json.Marshal(v); err != nil || v.Differences != mirrored.Differences || v.Differences > v.Compared {
				t.Errorf("%+v one way, and %+v the other: %v", v, mirrored, err)
			}
		}
	})
}
