package gate

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/memstore"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func FuzzSession(f *testing.F) {
	l := ledger.New(ledger.DefaultRules())
	operator := &schema.Account{Name: "operator", Role: schema.Role_ROLE_OPERATOR, TokenHash: make([]byte, 32)}
	found := &schema.Found{Secret: make([]byte, ledger.SecretBytes), Operator: operator}
	if err := l.Apply(1, &schema.Command{Time: 1000, Op: &schema.Command_Found{Found: found}}, memstore.Store{}).Err; err != nil {
		f.Fatal(err)
	}
	cookie := session(l, l.Account("operator"), 2000)
	f.Add(cookie)
	f.Add("junk")
	f.Fuzz(func(t *testing.T, text string) {
		if (sessionAccount(l, text, time.Unix(1999, 0)) != nil) != (text == cookie) || sessionAccount(l, text, time.Unix(2000, 0)) != nil {
			t.Errorf("the cookie %q was misjudged", text)
		}
	})
}
